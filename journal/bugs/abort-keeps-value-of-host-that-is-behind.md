# abort-keeps-value-of-host-that-is-behind

- Found by: an auditor (a model), in `history/audit` with seed 106.
- Symptom: A sets a key, a host is reimaged without it, and B, which removes the key, is aborted before any stage. The host gets an override of B, and is no longer behind.
  So did a host that was reimaged during B, or had missed A and kept an earlier value equal to B's.
- Cause: `abortRollout` took every host with the rollout's values for a holder.
- Fix: A holder must also have the rollout in `Host.ReachedBy`. A permit of the rollout adds it, and so does a change of its paths without a permit:
  an edit, or a stage that a restore has lost. On a new disk or in a new service, only the agent's own writes count. The migration adds the listed hosts.
- Rejected: requiring a write in `Host.LastChanges` misses lost stages, and takes an earlier rollout's write of the same value for this one's.
- Limits: A host that loses its agent's data after a lost stage can count as reimaged, and then catches up. A revert that was running at the migration counts only for the hosts that it has reached: `TestRevertThatRunsAtTheMigrationHasReachedOnlyItsHosts`.
- Tests: `test/pushsim/abort_test.go`. Each of three removed rules (the condition, unpermitted changes, the migration) fails one of its tests.
  `TestHostThatIsBehindCatchesUpAfterAnAbortThatHasNotReachedIt` was an expected failure, and now requires the catch-up.
- Seeds: The checker's `CheckAbortOverride` fails 2 of the 200 seeds from 2,100,000 on the old rule. With the fix, 500 seeds from there and 500 from 12,100,000 passed.
