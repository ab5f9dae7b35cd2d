# Tests that the redesign loosened

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: Five tests lost a limit, a load or their random inputs, and none sent a frame of an earlier attempt.
- Outcome: The saturation test has 240 workers again, and delegated runs are compared on random inputs again. Two limits are back as expected failures: 500 ms behind a frozen worker (`frozen-worker-delays-short-tasks`), and 3 replicates for a harmless change under contention, where up to 23 run (`contention-multiplies-replicates`). Both cost time only. The chunk test keeps 20%: its second window has 5 new chunks of 31, and the test requires that each chunk is fetched exactly once.
- Test: TestRemotePairsNeverChangeAVerdict, TestFrameOfAnEarlierAttemptIsNeverReceived, TestFrozenWorkerDelaysShortTasksByUnderHalfASecond and TestSaturatedPushQueueNeitherBlocksHarmlessChangesNorHidesOneVictim.
