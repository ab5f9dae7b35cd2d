# failed-log-rotation-kills-agent

- Found by a tester (a model); a regression of the bound on the event log.
- Symptom: An agent whose full `events.jsonl` could not be renamed exited at each halt or apply.
- Cause: The rotation's error counted as a failed write.
- Fix: The agent logs a warning, appends to the file that it has, and tries again at the next event.
- Test: `TestEventLogKeepsItsEventsIfItCannotBeRotated` in `internal/push/agent`.
- Cost: Such a log grows until it can be renamed.
