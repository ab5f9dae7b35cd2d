# Spare attempts

## Problem

In a burst on 32 cores, 7 to 10% of the cores' time was `wait_placement`. [The time table](where-time-goes.md) blamed the holders of logs, and improbable tasks.
That figure counts every queued task, so I traced the leader ten times a second, in a burst on six workers of four cores (seed 88271, a loaded machine).

| Queued at the time | Cores without a run, by the heartbeats | Cores without an attempt, by the leader |
|---|---|---|
| Needed full runs | 8.5% | 0 |
| Of the needed tasks only differential ones, for their holders | 1.7% | 1.0% |
| Only speculative tasks or optional controls | 0.9% | 0.1% |
| None | 2.9% | 2.9% |

So nine tenths of the figure were beside needed tasks, and most of that beside tasks that could run anywhere. The leader counted those cores as occupied.
An attempt keeps its slot while it waits for its control, and the next one arrives a round trip after its result, through processes that compete with the runs for a processor.

## Options

| Option | Result |
|---|---|
| Move a log to an idle worker | Not built. It could recover at most the 1% of the second row, and a result alone took 0.08 s in the median and 0.8 s at the p90. |
| A spare attempt for every two cores, always | In the scheduler's simulation, runs of 2.5 s waited long enough behind others to be repeated elsewhere. Three tests failed, by such repetitions or by their counts of attempts. |
| **Chosen:** the same, while the worker's full runs take under a second | Below. No existing test changed. |

A worker of one core gets none: the attempt would wait for a whole run, and such clusters mostly have idle cores.

## Measurements

`scripts/bench-burst` with seed 40417, which was not tuned on, and debug logs; alternately on an idle machine with 32 cores.

| | Before | After |
|---|---|---|
| The burst took, in s | 44.0, 42.1, 38.0 | 41.8, 40.6, 38.5 |
| Core-seconds | 1,344, 1,247, 1,161 | 1,288, 1,239, 1,188 |
| Seconds of the burst for 1,000 core-seconds | 32.7, 33.8, 32.7 | 32.5, 32.8, 32.4 |
| Median wait | 3.5, 2.5, 2.0 | 2.4, 2.5, 1.6 |
| `wait_placement` | 6.7, 7.4, 7.5% | 1.3, 1.5, 1.6% |
| `wait_other_workers` | 1.0, 2.9, 0.9% | 1.0, 2.1, 1.6% |
| `wait_in_run` | 0 | 4.9, 4.3, 4.2% |
| Full runs that repeat another worker's | 76, 87, 83 | 105, 96, 102 |

**Only a quarter of the fall is a gain on one machine.** The servers and the client use 4% of the same processors, which the workers had left to them and now wait for.
The workers' share of the machine rose from 89 to 92% to 92 or 93%. Workers on machines of their own have no such neighbors.
