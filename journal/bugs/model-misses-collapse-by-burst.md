# model-misses-collapse-by-burst

- Found by a developer, on the testbed; part of known bug 5. Open.
- Got: `deep-queue/short-queue@5` passes all scenarios, and collapsed in one of its two real runs.
- That pass is right. In 16 more real runs of each, none distorted, the control collapsed 10 times and the candidate 6 times. The change is not the cause.
- The model is still wrong: it collapses in 2 of 32 replicates of that surge, with or without the change.
- Expected failure: TestABurstCollapsesADeepQueueInManyReplicates. It replaces a test that expected the change to fail.
