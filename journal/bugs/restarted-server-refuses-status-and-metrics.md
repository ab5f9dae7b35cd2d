# restarted-server-refuses-status-and-metrics

- Found by: an independent tester (a model).
- Symptom: A server that restarted without a majority, or whose disk was full, answered 503 for status, metrics and halt confirmations.
- Cause: Only a halt's token was checked against the disk of a replica that is not serving.
- Fix: Every endpoint that works without a majority checks tokens that way. Such a server forwards status and halt queries to a leader if it reaches one, and otherwise answers from its disk.
- Test: `TestRecoveringServerAnswersMonitoringRequests`.
- Also: the set-up of the case corrupt-agent-log-drops-halt failed on this 503 once the agent started to refuse its corrupt state, because it lists halts while the servers recover. The case was right, and passes unchanged.
