# revert-after-restore-skips-later-hosts

Found by an independent tester (a model). After a restore, a revert ended with no updated host, while the hosts of the stages after the backup kept the value as drift.

- Cause: the restored ledger had no record of those stages, so no host held a value "of" the rollout.
- Fix: a value that the agent itself wrote, and that equals one of an unfinished rollout, is attributed to that rollout. It stays drift until the rollout lists the host or is reverted; catch-up stages of the revert then take it back within the budgets. See also revert-after-restore-skips-absent-host.md.
- Test: `TestRevertAfterARestoreReachesTheHostsOfLaterStages`
- Cost: none.
