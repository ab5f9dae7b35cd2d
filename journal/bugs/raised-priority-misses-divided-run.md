# raised-priority-misses-divided-run

- Found as a lead by an independent tester (a model), at a6dcb8e, and confirmed by the test.
- Trigger: On a divided fleet, an urgent request equals a batch one whose run waits for its group.
- Got: The run keeps waiting at batch priority, and so do the task's later runs.
- Cause: Peers got the priority of the task's first assignment.
- Fix: A run reads its ticket's current priority, and queues again when that rises during the wait.
- Test: TestRaisedPriorityReachesTheWaitForAnExclusiveSlot.
