# large-task-fails-on-small-workers

- Found by: a tester of execution (a model), as a lead from the code. The scheduler's simulation confirmed it.
- Symptom: With 39 small workers and a large one, a task that fits only the large one ended its rehearsal as `incomplete`.
- Cause: A retry avoided only the workers on which the task had failed, and it has 12 attempts.
- Fix: A heartbeat has the worker's memory limit. After an abort at a limit, the task waits for a worker with a higher one, if there is any.
- Test: `TestTaskThatFitsOnlyALargeWorkerReachesIt`.
- Cost: none.
