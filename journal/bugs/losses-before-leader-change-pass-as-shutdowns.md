# losses-before-leader-change-pass-as-shutdowns

- Found by a model, by reading. Reproduced with the planner's test fixture, not with real processes.
- Symptom: All 6 hosts of the first stage vanish during the second, the leader fails before its next checkpoint (at most 5 s later), and one comparison host is missing too. The rollout completes. It reverses if the checkpoint was stored, or if no comparison host is missing.
- Cause: A new leader takes losses that it has not seen for shutdowns, and `countEarlierLosses` takes shutdowns in both groups for a scale-down. Only `Absences.NextExcess` in the checkpoint records that the losses were abrupt.
- Fix: Shutdown notices are committed, and a loss without one is abrupt. See [stage-evidence](../stage-evidence.md).
- Test: TestNewLeaderCarriesAbruptLossesAfterTheLastCheckpoint.
