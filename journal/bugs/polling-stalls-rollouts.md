# polling-stalls-rollouts

- Found by: a tester of limits (a model).
- Symptom: At 40,000 hosts, 11 to 76 of 200 small rollouts ended within 180 s if each was read once a second.
- Cause: Each read rebuilt the table of all agents, and listed the catch-ups of all services, while it held the mutex of the gate and of the permits.
- Fix: Readers share a snapshot of the agents, and visit only the services that have changed or lag.
- Test: `TestReadersShareASnapshotOfTheAgentsUntilOneConnectsOrItExpires`. [The measurements](../push-at-scale.md) have the case's times.
- Cost: a document shows the health of a connected host up to 1 s late.
