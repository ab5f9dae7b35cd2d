# two-failing-workers-use-up-attempts

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: Two workers fail every task at once, and the healthy one has a backlog.
- Got: The rehearsal is `incomplete` after 12 attempts.
- Cause: A retry avoided only the worker that had failed it last.
- Fix: A retry waits for the workers with the least risk: first those whose last attempt did not fail, and among them those that have not tried the task. Avoiding only the workers that failed the task would still lose to 12 of them.
- Test: TestAnyNumberOfFailingWorkersFailNoRehearsal.
