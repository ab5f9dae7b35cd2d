# retry-waits-for-a-loading-worker

- Found by: a reader of the scheduler, as a lead (K108).
- Symptom: After one transient failure, a task waited beside idle workers until a slow one had loaded the snapshot: ten minutes in the scheduler's simulation.
- Cause: A retry waits for the worker that is least likely to fail it. That choice included loading workers, which get no task.
- Fix: The first retry ignores them. Later ones still wait, or workers that fail at once would use up the attempts.
- Test: `TestRetryDoesNotWaitForAWorkerThatStillLoads`, and `TestTaskThatKeepsFailingWaitsForAWorkerThatStillLoads` for the other side.
- Cost: One more attempt on a worker that has failed the task.
