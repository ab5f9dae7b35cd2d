# late-rollback-leaves-updated-count

- Found by: an independent tester (a model).
- Trigger: A revert ends without four disconnected hosts. They return, and get their rollback in a catch-up stage.
- Got: `twin rollout show` printed `Updated: 4 of 73 hosts` forever, although no host had the value.
- Cause: `countHosts` applied only forward catch-ups to the counts of the rollout's end.
- Fix: It also subtracts the confirmations of reverse catch-ups, but not below the number of hosts that are still behind.
- Test: `TestAHostThatGetsItsRollbackLateNoLongerCountsAsUpdated`.
