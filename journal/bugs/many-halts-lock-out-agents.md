# many-halts-lock-out-agents

- Found by: an independent tester (a model).
- Symptom: Agents with 2,400 halts could not connect.
- Cause: Their presence exceeded its limit.
- Fix: A relay passes on only the newest 512 confirmations.
- Test: `TestHostWithManyHaltsConnects`.
