# many-partitions-exhaust-memory

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `--partitions 1024` on one worker.
- Got: The worker exceeds its memory limit 12 times, and the rehearsal is `incomplete`.
- Cause: Each step of history holds two batches for each pair of shards.
- Fix: A run uses at most 128 shards times the square root of its workers, which bounds each worker's share. A cap at the service count would not have helped large fleets.
- Test: TestPartitionsAreLimitedToWhatTheWorkersCanHold.
