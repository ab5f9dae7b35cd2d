# revert-rehearsal-omits-restored-host-values

- Found by: an independent tester (a model).
- Symptom: a revert passed its rehearsal, and then gave all hosts an aborted rollout's value that fails.
- Cause: the rehearsed change had only the committed old values, but the revert also restores the aborted and adopted values of single hosts.
- Fix: the derived snapshot gives the candidate those values (`Push.IsOverride`). Such a revert is judged like a stage, without the tests of small steps and of a crash.
- Test: `TestRevertIsRehearsedWithTheRestoredValuesOfSingleHosts`.
