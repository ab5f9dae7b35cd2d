# waiting-verdicts-exhaust-memory (open)

- Found by a developer (a model), in the trigger of memory-refusals-use-up-attempts.
- Got: A rehearsal whose scenarios fit one at a time is `incomplete`, with an error that names the memory limit.
- Probable cause: Verdicts that wait for their pairs keep their memory, and the worker aborts the newest task, which is a pair.
- Attempts: The three changes of that fix, which were not enough. Not counting these aborts would turn the error into a deadlock. A fix has to limit a worker's waiting verdicts by their memory.
- Test: TestVerdictsThatFitOneAtATimeEndWithTheirPairs, an expected failure.
