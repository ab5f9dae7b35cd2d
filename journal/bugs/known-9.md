# known-9

Found by a developer (a model), in the documents and the code.

- **A rollout ends while a disconnected host holds the other value. No fix is possible, and it breaks no promise.** Nothing can write that host's file,
  and twin cannot tell a removed host from one that will return, so waiting would keep the keys locked for ever. docs/reference/stages.md promises that the
  host is named and catches up. Tests: `TestHostThatMissesARevertAndTwoRolloutsReloadsOnce`, `TestHostCatchesUpInEachRolloutThatItMissed`.
- **A holder that no stage listed and that the recording lacks is not named. It does not occur.** The revert gives a record to each host
  that got the committed value. New test: `TestRevertNamesADisconnectedHolderThatNoStageListed`.
