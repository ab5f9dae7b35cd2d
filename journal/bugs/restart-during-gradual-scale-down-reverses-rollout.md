# restart-during-gradual-scale-down-reverses-rollout

- Found by an independent tester (a model), in the unreleased fix of [leader-change-forgets-vanished-hosts](leader-change-forgets-vanished-hosts.md).
- Symptom: A scale-down removed the first stage's hosts, the server restarted, and it removed two others. The next stage reversed the harmless rollout.
- Cause: The new leader inherited shutdowns as a lower bound, which the comparison group's later shutdowns could not lower.
- Fix: It inherits only abrupt losses.
- Test: TestNewLeaderCarriesTheAbruptLossesThatItsPredecessorSaw.
