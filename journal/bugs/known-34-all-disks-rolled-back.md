# known-34-all-disks-rolled-back

- Found by: a review of the fault model.
- Symptom: After more than f disks return to earlier copies, the ledger can start without later verdicts and revocations.
- Cause: A command is acknowledged once f+1 disks have it, so those may be the only ones.
- Fix: None is possible within the servers.
- Test: the expected failure `ledger/known-34-all-disks-rolled-back`.

Compare two histories. In one, all servers lose power. In the other, their disks are copied at that moment, f+1 of them commit
a command while the rest are cut off, and those f+1 then start from the copies. Every disk and every later message is the same in both.
The ledger promises to resume after the first, so it resumes after the second.

Waiting for all 2f+1 copies would only move the limit to "all disks", and lose availability with one server down. Detection needs a counter
that cannot be rolled back, in hardware or in another service. Clients cannot supply it: the one that saw the acknowledgement need never return.
If a server that replies to the barrier still has the command, it is copied, as the control run of the case shows for two old disks of three.

A restore is a deliberate rollback. It starts halted, and what hosts received after the backup shows as drift. Tokens must be revoked again.
