# restarted-agent-recreates-removed-config

- Found by an independent tester (a model).
- Symptom: An agent had reported its config file as removed. After a restart it created one with only the pushed key, and the revert deleted the host's own value.
- Cause: Only its memory held the removal.
- Fix: It stored the removal until the next boot. [A later fix](config-removed-without-agent-counts-as-empty.md) replaced that.
- Test: TestRemovedFileWithOwnValuesStaysUnreadable.
