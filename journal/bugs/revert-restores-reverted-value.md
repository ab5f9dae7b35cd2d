# revert-restores-reverted-value

- Found by: a tester of rollouts (a model).
- Symptom: After the reverts of three rollouts of one key, two hosts had the first one's value.
- Cause: `omitRevertedRollouts` visited each ID once, although an omission can put back the values of a visited one.
- Fix: It repeats until none is left. See [rule 3](../chosen-values.md).
- Test: the case of this name in `TestRulesOfRevertChains` of `test/pushsim`.
- Cost: None.
