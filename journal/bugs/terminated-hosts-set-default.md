# terminated-hosts-set-default

- Found by: a tester of rollouts (a model).
- Symptom: Four hosts with `db_host: old-db` were replaced by three with `new-db`. From the key's first rollout on, new hosts were rewritten to `old-db`.
- Cause: `capturePaths` counted the records of terminated hosts, which stay for over an hour.
- Fix: `State.IsInFleet` is the one definition of the fleet. See [rule 1](../chosen-values.md).
- Test: the case of this name in `TestRulesOfVotes` of `test/pushsim`.
- Cost: None.
