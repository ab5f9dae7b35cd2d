# fleet-wide-start-delays-rollbacks (open)

- Found by: a developer (a model), in a benchmark (K75).
- Symptom: With 40,000 hosts and 100 keys on 8 cores, the gate holds the store's mutex for 1.1 s twice in a fleet-wide start, for 0.4 to 1.3 s in each later stage, and for 1.5 s at the completion. Rollbacks and permits wait meanwhile.
- Cause: A start captures the values of all hosts, once for its mix and once for its decision. A start and a completion also discard the views of all hosts.
- Considered, not built: Rebuilding the views in slices before a step would leave the two captures. Those read caches that a read fills, so they can leave the mutex only with an immutable `plan.State`.
- Test: `TestWorkOfOneStepDoesNotGrowWithTheFleet`, an expected failure.
