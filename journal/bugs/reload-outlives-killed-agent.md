# reload-outlives-killed-agent

- Found by: a tester (a model).
- Symptom: The reload command of a killed agent ran on without a timeout. The restarted agent ran its reload beside it, so the older one could finish last.
- Cause: The command has a process group of its own, of which the next agent knew nothing.
- Fix: A shell holds a lock in the data directory while the command runs. The next reload waits for it, and kills its group after the command timeout. Killing the command with its agent was rejected: that interrupts a restart between its stop and its start.
- Test: `TestReloadFollowsThatOfAKilledAgent`, `TestReloadOfAKilledAgentHasATimeout` and `TestDaemonOfAReloadDelaysNoLaterOne`
- Cost: One further shell for each reload.
