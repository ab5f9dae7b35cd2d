# model-misses-collapse-by-burst

- Found by a developer, on the testbed; part of known bug 5. Open.
- Got: `deep-queue/short-queue@5` passes all scenarios, and collapsed in one of its two real runs.
- That pass is right. In 16 more real runs of each, none distorted, the control collapsed 10 times and the candidate 6 times. The change is not the cause.
- The model is still wrong: it collapses in 2 of 32 replicates of that surge, with or without the change.
- Failed attempts, scored on the sets `held-out` and `final`. Both add more wrong verdicts than they remove, and the second is no longer Poisson:

  | Model | Collapses of 32 | False passes | False blocks |
  |---|---|---|---|
  | Current | 2 | 11 | 11 |
  | The whole variation of the latency in the service time, up to 1.5 | 5 | 9 | 16 |
  | Bursts of arrivals 1.5 times as large | At least 8 | 9 | 19 |

- Expected failure: TestABurstCollapsesADeepQueueInManyReplicates. It replaces a test that expected the change to fail.
