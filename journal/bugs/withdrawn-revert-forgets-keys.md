# withdrawn-revert-forgets-keys

- Found by: a tester of rollouts (a model).
- Symptom: After a withdrawn revert, a later one left a key on two hosts, without drift.
- Cause: The request stored the targets without the keys that were replaced at that moment.
- Fix: Only `reopenRollout` stores the reduced targets. See [rule 3](../chosen-values.md).
- Test: the case of this name in `TestRulesOfRevertChains` of `test/pushsim`.
- Cost: None.
