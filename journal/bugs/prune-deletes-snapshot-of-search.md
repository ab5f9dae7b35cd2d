# prune-deletes-snapshot-of-search

- Found by: a tester (a model), as a lead.
- Symptom: `twin snapshot prune` deleted the recording of a running scan or suggestion.
- Cause: It kept those of rehearsals and rollouts only.
- Fix: It also keeps those of running searches. `twin snapshot delete` still deletes what it is told to.
- Test: `TestPruneKeepsTheSnapshotOfARunningScan`.
- Cost: None.
