# known-23-restart-with-one-down

- Found by: a review of the recovery barrier; an independent tester (a model) reproduced it.
- Symptom: With one of three servers down, restarting another stopped the ledger until all three ran.
- Cause: An old disk looks like an intact one, so every start needed f+1 recovered peers or all 2f.
- Status: open. The expected failure `ledger/known-23-restart-with-one-down` shows it.
- Failed attempt (commit 4556209, undone): a server that stopped cleanly named f witnesses, and restarted without the barrier if none of them knew a later run. It passed 2,000 simulated schedules. An independent tester (a model) then lost an acknowledged write on real servers with one damaged disk of three: a run on an empty disk can take the stopped run's boot counter, so the first disk, when put back, passed as current one time in four. Waiting is better than that loss, so the barrier is unchanged.
- Rejected: a clean-stop marker without witnesses. A copy of the disk has the marker too.

## After a crash, no safe fix exists

Take servers A, B and C, with C unreachable in the end, and two histories.

1. A crashes and restarts with its intact disk.
2. A's disk is copied at that same moment, and A keeps running. B is cut off, and A and C commit a command. A then stops, and starts from the copy.

A and B have the same disks and receive the same messages in both, so they act alike. If they answer in the first, they
answer in the second, and lose an acknowledged command with only one old disk. So they must wait for C. The same holds for a
clean stop whose witness fails before the restart, because the server may have run with only that witness since.
Five servers tolerate one server down and one crash.
