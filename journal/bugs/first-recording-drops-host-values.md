# first-recording-drops-host-values

- Found by: a tester of rollouts (a model).
- Symptom: The first recording of a new host ended its overrides, so a revert gave it the default instead of its own value.
- Cause: `continueHost` took the change from no zone to a zone for a move.
- Fix: The incarnation stays, and an override without a zone applies below the zone's values. See [rule 5](../chosen-values.md).
- Test: the case of this name in `TestRulesOfLateWrites` of `test/pushsim`.
- Cost: None.
