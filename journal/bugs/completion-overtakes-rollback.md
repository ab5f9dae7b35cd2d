# completion-overtakes-rollback

- Found by: the promise check (a model), with real agents, and `TestEveryForward...` of `test/gate` with seeds 7, 18 and 25.
- Symptom: B has had only its canary when A is reverted. B completes at once with 1 of 12 hosts, and A is `reverted` while 9 hosts still have its value. The rest of its rollback runs as rehearsed catch-ups.
- Cause: A host that awaits a rollback is no candidate of a forward stage, and a rollout without candidates completed. Those hosts' writes then had a forward source too, and so were no rollbacks.
- Fix: A completion waits for the hosts that lack its values and that a running rollback, also a halted one, has yet to restore.
- Limit, now in the manual: a host that is behind in other keys gets no rollback, because that would deliver them without a rehearsal. Its catch-up restores it.
- Why the simulator missed it: its checker judges writes and final files, but not whether a status came too early.
- Test: `TestCompletionWaitsForTheHostsOfAnotherRolloutsRollback`, which fails on the old code.
