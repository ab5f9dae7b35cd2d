# paced-batch-blocks-urgent

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: A batch rehearsal fills the paced slots, and an urgent paced one follows.
- Got: The urgent one waits for minutes on idle cores.
- Cause: The slots counted the attempts of all priorities.
- Fix: They count those of the task's priority and more urgent ones, as cores do.
- Test: TestUrgentPacedTaskDoesNotWaitForBatchPacedTasks.
