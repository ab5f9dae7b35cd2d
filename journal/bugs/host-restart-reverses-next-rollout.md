# host-restart-reverses-next-rollout

- Found by: an independent tester (a model).
- Symptom: After a short outage of a host, a harmless rollout was reversed for its CPU.
- Cause: The outage counted as the host's past CPU.
- Fix: The past starts at the last recovery, and is unknown if that leaves less than a quarter of it.
- Failed attempt: The first version took a new agent's first check for a recovery, so `TestRolloutThroughRealAgents/double-cpu` reversed two stages late.
- Test: `TestPastCPUExcludesAnOutageBeforeTheStage`, `TestPastCPUExcludesAnOutageAcrossARestart`, `TestNewAgentReportsItsShortPast`.
