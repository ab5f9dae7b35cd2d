# known-34-all-disks-rolled-back

- Found by: a review of the fault model.
- Symptom: After more than f disks return to earlier copies, the ledger can start without later verdicts and revocations.
- Cause: A command is acknowledged once f+1 disks have it, so those may be the only ones.
- Fix: Agents and workers detect the loss, and the fleet halts. See [old-disks.md](../old-disks.md), which also proves that the servers alone cannot.
- Test: `TestOldDisksOfAllServersRaiseAnAlarmAndAHalt`. It replaces the expected failure, whose cluster had no agent or worker.
