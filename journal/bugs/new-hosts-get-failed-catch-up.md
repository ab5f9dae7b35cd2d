# new-hosts-get-failed-catch-up

- Found by: a tester of rollouts (a model).
- Symptom: Three new hosts got a value at once while its catch-up had failed.
- Cause: `planWrite` skipped `hasFailed` for a join.
- Fix: Only controller agents skip it.
- Test: the case of this name in `TestRulesOfLateWrites` of `test/pushsim`.
- Cost: New hosts keep their image's values until the catch-up is resumed or reverted.
