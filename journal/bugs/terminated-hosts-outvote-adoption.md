# terminated-hosts-outvote-adoption

- Found by: a tester of rollouts (a model).
- Symptom: After a scale-down from 7 hosts to 3, the adoption of an edit on all 3 left the default.
- Cause: The records of terminated hosts voted.
- Fix: `State.IsInFleet` is the one definition of the fleet. See [rule 1](../chosen-values.md).
- Test: the case of this name in `TestRulesOfVotes` of `test/pushsim`.
- Cost: None.
