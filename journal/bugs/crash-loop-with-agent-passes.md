# crash-loop-with-agent-passes

- Found by: an independent tester (a model).
- Symptom: A crash loop that also restarted the agent passed.
- Cause: Failures were only in memory.
- Fix: The history is stored at each change of health, and once a minute.
- Test: `TestFailuresAreCountedAcrossAgentRestarts`.
