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

- About a third of the gap is the shape of a burst. One host starts this collapse with a burst of about three standard deviations, and `drawScore`, a sum of three uniform values,
  ends there. A sum of gamma-distributed service times has a normal tail and a skew of twice its coefficient of variation. With the same variance:

  | Distribution of a tick's work | Collapses of 256 |
  |---|---|
  | Current | 30 |
  | Normal | 43 |
  | Normal, with that skew as `score + deviation × (score² − 1) / 3` | 64 |
  | The same with 1.5 times the skew, which is about that of the real servers | 72 |
  | Real servers | About 128 |

  The third row was scored on `final`, `retest`, `held-out-pilot` and `held-out`. It predicts 179 of the 209 real runs that never recover, instead of 170, and 33 of the 887 others, instead of 28.
  Its verdicts agree in 534 of 596 experiments, instead of 536, with the same 23 false passes. It was not kept: it passes as many costly changes, and closes only a part of the gap.
  The rest may be bursts shorter than a tick, whose retries return after 3.5 s; that was not tested.
- Expected failure: TestABurstCollapsesADeepQueueInManyReplicates. It replaces a test that expected the change to fail.
