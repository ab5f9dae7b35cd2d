# full-runs-leak-worker-memory

- Found by: a tester of execution (a model).
- Symptom: At 40,000 hosts and `--memory-mib 256`, each rollout left about 6 MiB in the worker, and the twelfth fleet-wide rehearsal was `incomplete`.
- Cause: A recording kept 32 derived snapshots, each with up to 256 wirings. Memory pressure evicted nothing of the latest recording.
- Fix: Above 65% of live memory, the worker evicts all derived snapshots but the latest, and every wiring. The trigger is the measured heap, so no estimate can omit a cache.
- Test: `TestMemoryPressureEvictsDerivedSnapshots`. In the case, the 18th rehearsal takes 3 s, where the first takes 2.
- Cost: a worker that stays above 65% builds its wirings again after each collection.
