# migrated-revert-skips-absent-host

Found by an independent tester (a model). A host was down during the upgrade from bc927a7 and a later revert. `twin rollout show` did not name it, and it kept the reverted value as drift.

- Cause: ledger version 1 stored no values of hosts, so the host's first report counted as a write of no rollout.
- Fix: such a write belongs to a reverted rollout of version 1 that has that value, and whose revert the host has not confirmed. The same record names the host.
- Test: `TestRevertOfAMigratedRolloutReachesAHostThatFirstReportsAfterItsEnd`
