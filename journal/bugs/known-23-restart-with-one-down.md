# known-23-restart-with-one-down

- Found by: a review of the recovery barrier; an independent tester (a model) reproduced it.
- Symptom: With one of three servers down, restarting another stopped the ledger until all three ran.
- Cause: An old disk looks like an intact one, so every start needed f+1 recovered peers or all 2f.
- Fix: For clean stops only. The last write of a stopping server names f witnesses. Every later run tells its boot ID to all of them, or to f+1 peers, which include one. If none of them knows a later run, the disk holds every write, and plain Raft may restart. `replication/clean_stop.go` has the protocol. Every other start passes the unchanged barrier.
- Test: `TestCleanRestartsSucceedWhileOtherReplicasAreDown`, `TestOldDiskOfACleanStopIsNotAccepted`, and `TestFaultSchedulesWithCleanStops`, which passed 2,000 seeds each with three and five replicas. It finds a build without the first round in 12 of 600 seeds. It did not find one with a single witness of five in 600, so the number of witnesses rests on the argument.
- Cost: a stop waits up to 1 s for the peers' status, and the next start takes one more round trip and fsync.
- Rejected: a clean-stop marker without witnesses. A copy of the disk has the marker too.

## After a crash, no safe fix exists

Take servers A, B and C, with C unreachable in the end, and two histories.

1. A crashes and restarts with its intact disk.
2. A's disk is copied at that same moment, and A keeps running. B is cut off, and A and C commit a command. A then stops, and starts from the copy.

A and B have the same disks and receive the same messages in both, so they act alike. If they answer in the first, they
answer in the second, and lose an acknowledged command with only one old disk. So they must wait for C. The same holds for a
clean stop whose witness fails before the restart, because the server may have run with only that witness since.
Five servers tolerate one server down and one crash. The expected failure `ledger/known-23-crash-with-one-down` shows what remains.
