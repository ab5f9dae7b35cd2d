# queued-paced-tasks-hide-runnable-tasks

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: One submitter queues over 256 paced tasks, and then an unpaced rehearsal.
- Got: That stays queued on an idle worker.
- Cause: Tasks that lacked a paced slot used up the cursor's limit of skipped tasks.
- Fix: They do not count toward it; the cursor skips the rest of their job at once.
- Test: TestQueuedPacedTasksHideNoRunnableTask.
