# revert-refused-as-adopted

- Found by: a tester of rollouts (a model).
- Symptom: The revert of a superseded rollout was refused for ever, for an adoption that never happened.
- Cause: `OmitReverted` removed an earlier reverted rollout from `Before`, but not from `After`.
- Fix: It removes it from both. See [rule 3](../chosen-values.md).
- Test: the case of this name in `TestRulesOfRevertChains` of `test/pushsim`.
- Cost: None.
