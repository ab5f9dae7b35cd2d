# memory-refusals-use-up-attempts

- Found as a lead by an independent tester (a model), at a6dcb8e.
- Trigger: Tasks fit on a worker one at a time, but not together: 8 scenarios at 16,000 hosts, with `--cores 4 --memory-mib 100`. With `--cores 1` they end.
- Got: The rehearsal is `incomplete` after 16 s.
- Cause: Each refusal and each abort at the memory limit counted toward the 12 attempts. A retry that ran alone took the idle cores for shards, and so more memory.
- Fix: A refusal does not count, nor does an abort in favor of an older or more urgent run. For 10 minutes after an abort, the worker's new tasks use one core each.
- Test: TestRefusalsAtTheMemoryLimitUseNoAttempts, TestMemoryLimitEndsOnlyATaskThatDoesNotFitAlone, TestRunThatSavesMemoryLeavesIdleCoresUnused.
- The trigger then ended with all verdicts in 1 of 2 runs. waiting-verdicts-exhaust-memory is the remainder.
