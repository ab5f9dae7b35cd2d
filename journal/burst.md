# Where a burst's time goes

This continues [one queue](one-queue.md).

## Problem

On 128 cores, a `busy` burst had a p99 of 21.7 s and took 1,622 core-seconds, against targets of 4 and 400. A `calm` one had 7.1 s against 2.
A worker took 609 MiB a core, where bc927a7 took 111.

## The account

`scripts/summarize-runs` reads the workers' debug logs. These are the same 20 changes (`scripts/bench-load --mode burst --profile busy --bursts 1 --seed 1`),
once each on a loaded 32-core machine. The second column also has the faster step and the rule with fewer pairs, as of dfa1891.

| Runs | At 9239e2a: count; core-seconds | At dfa1891 |
|---|---|---|
| Full candidates of later replicates | 683; 660 | 69; 50 |
| Their full controls | 579; 397 | 33; 21 |
| Full first candidates | 329; 346 | 329; 250 |
| Full inert pushes | 58; 59 | 30; 24 |
| Full first controls that depend on the change | 94; 52 | 78; 28 |
| Full runs that another worker had executed | 82; 44 | 11; 5 |
| Prewarmed controls | 31; 33 | 53; 28 |
| Differential runs that stayed small | 1,061; 42 | 934; 32 |
| Canceled runs; at dfa1891 mostly differential attempts, which used to count with their full runs | 59; 13 | 283; 20 |
| Outside runs: loading, comparing, encoding | 50 | 31 |
| **All** | **1,695** | **488** |

Garbage collection is 1.4% of the workers' time. Audits and analyses do not execute during a burst.
One borderline fleet-wide change took 991 of the 1,695 core-seconds, and now takes 78. **So most of the gain is the rule's and the step's, not the scheduler's.**
What remains are first pairs, which no schedule avoids: crashing one service spreads in 134 of 150 scenarios, and tripling the CPU cost of 120 services takes 1 to 3 s a run.

## Changes

Few of these were timed alone on real machines, because the step and the rule changed between any two uses of them. Each row has the measurement that led to it.

| Change | Evidence |
|---|---|
| A run that spreads returns to the queue | Up to three such runs queued on each core of a holder. `TestRunsThatSpreadLeaveTheirHolderForIdleCores` has the case. |
| A later replicate skips the differential attempt that failed in the first pair, and needs no fault-free base for it | 61 of the 82 duplicates were later controls. None of the 31 prewarmed controls had stayed differential. |
| Prewarming adds the fault-free replicates 1 to 3, and the controls of fleet-wide changes | 11 of the latter were duplicates. They cost about 10 core-seconds while cores idle. |
| A free core prefers the full run whose control it holds | A `busy` burst on 128 cores fetched 560 results, 4.2 GB, in a median of 0.47 s. Seven later bursts, three of them `calm`, fetched 300 in all, 0.75 GB, in 0.17 s; results had also shrunk to a third. |
| No shards for short runs in a burst | On those machines a `calm` control took 0.27 s on one core, and about 0.28 s and 0.56 core-seconds on two shards. A staged run took 0.73 s on one core, and 0.84 s and 2.8 core-seconds on eight. |
| A submitter's narrow changes and fault-free runs pass its long rehearsal | On 32 cores, single-service changes waited up to 14 s, and a first failure 17 s. |
| Speculation while the busy share is under the square root of a pair's probability | With the probability itself as the limit, half of the cores often idled while the slowest rehearsal went through four rounds. Canceled runs cost 6 to 20 core-seconds a burst then. |
| A service's settings are resolved once | 5% of the workers' time on `calm`, about 0.15 s for each worker and fleet-wide change, and 8% of the leader's. |
| Four fetched results are kept, controls of old recordings for a minute, and no large write buffer | In a heap of 586 MB: stored results 170, telemetry 87, fetched results 62, pooled write buffers 42. |

## Rejected

| Option | Reason |
|---|---|
| Share the prefix before the first fault between scenarios | It is at most 17.5% of the 50 controls. A state costs 4.4 ms and 6.3 MB, and a worker gets its three runs of a change at the same moment. |
| A full run waits up to 0.5 s for a core of its control's holder | Built (4bf3da2), and replaced without a measurement: it idles cores, and in a deep queue all waits have expired. |
| Weigh a submitter's share by the age of its oldest rehearsal | `BenchmarkBurst` had the same p99, 5.67 s, with weights that grow by 2, 4 or 8 times a second. |
| Collect garbage twice as often | Not built. It would save about a quarter of the memory for another 1.5% of CPU time. |

## Wrong guesses

- A control with faults on a few services was expected to stay differential. The built-in scenarios select hubs, so none does.
- Transfers were taken to be free, because they overlap with the candidate. Between virtual machines they took as long as the run.
- Idle cores were taken to be free. A run takes up to twice as long when all cores of its machine are busy.

## Results

128 cores, at 929d5fa; each load ran once, on other machines than the earlier figures. [Earlier figures](earlier-figures.md#bursts-on-128-cores) has the commands.

| Measure | At the start | Now | Target |
|---|---|---|---|
| `busy` with faults: median; p99 | 3.7; 21.7 s | 2.1; **6.4 s** | 4 s |
| Its first failing verdicts: median; p99 | 1.3; 9.4 s | 0.5; **5.4 s** | 2 s |
| Core-seconds of a `busy` burst, with another seed | 1,622 | **612** | 400 |
| `calm` with faults: median; p99 | 0.9; 7.1 s | 0.4; **2.2 s** | 2 s |
| Two slow workers and a paused one: rise of the longest wait | | 7% | 30% |
| Urgent behind batch, relative to idle | 1.3 to 1.9 | 1.0 to 1.3 | 1.5 |

The 15 bursts with faults reported 468 core-seconds each, which is a lower bound, because a killed worker or a new leader loses counts.
Without faults, the 120-service change took 165 core-seconds, and the two fleet-wide ones about 75 each.
The square root in the speculation limit was not compared with the plain probability on equal loads: 80 changes with faults had a longest wait of 6.5 s before it.

On one quiet machine, `scripts/bench-rehearsal 40000 3000 60000 9811`, medians of three alternating runs:

| `calm` | bc927a7 | acda21f | d33178f |
|---|---|---|---|
| One service | 0.12 s | 0.36 s | 0.23 s |
| A hub | 0.4 s | 1.2 s | 0.4 s |
| Harmful | 1.5 s | 3.1 s | 1.6 s |
| Fleet-wide | 0.6 s | 3.1 s | 1.2 s |
| Peak memory per worker core | 105 MiB | 609 MiB | 196 MiB |

The middle column is from [earlier measurements](second-version.md). A single-service change waits for the three full controls that slow or fail its callees, which are hubs.
A fleet-wide one is about 60 full runs.

The `busy` burst on that machine, `scripts/bench-burst EXECUTABLE 31`, alternating. bc927a7 gets the fleet without the keys and metrics that it lacks, and simulates another model.

| | bc927a7 | 3357d2c |
|---|---|---|
| Longest wait, s | 159, 136, 123 | 22.8, 20.5, 15.1 |
| Median wait, s | 122, 100, 83 | 3.0, 2.6, 2.1 |
| Core-seconds | 4,229, 3,956, 3,518 | 792, 746, 597 |

A verdict still costs the leader a third more than at bc927a7: 490, 493 and 505 µs against 367, 385 and 366
(`CHANGES=2000 WINDOW=4s scripts/bench-servers --speed 4`, alternating on a loaded machine, each release with its own load and fake workers).
Its profile is flat: the scheduler's step is 2%, and the largest parts are goroutine scheduling, system calls and the ledger. The cause of the difference was not found.

Non-test lines at bc927a7 and now: `scheduler` 2,600 and 2,516, `worker` 2,260 and 1,498, `rehearsal` 1,650 and 1,235.

### One-core machines

Three bursts on up to 200 of them, with a tenth failing, had longest waits of 6.7, 8.4 and 8.9 s. At 400,000 hosts, 4 of 20 changes had no answer after 131 s:
a worker needs about 13 s to load that snapshot, and a run 7 to 15 s. Three changes followed, none of them timed alone.

- While over 200 cores idle, replicates 1 to 3 start beside a full first candidate, in the scenarios that disturb all services.
- Among equal workers, the one that decoded the snapshot fastest gets a task. That time correlates with a machine's run times (0.43) as well as its earlier runs do (0.44).
- A run restarts on several machines only if it is far longer. Of 26 that had, the 4 that ended took 25 to 96 s. The leader does not know of such a run, and may give its peers other tasks.

## Model version 7 on 128 cores

[Performance](../docs/internals/performance.md#bursts-on-128-cores) has the results, which are from af13a6f0. The p99 of 9.1 s is worse than the 6.4 s of 0.3.0, which compared fewer pairs, on other machines.

- The 15 faults were, in turn: a worker killed, the leader killed, a worker paused, the leader paused. Each lasted until after its burst. The workers were taken in order, not by their load.
- Three bursts with seed 6101 and no fault had longest waits of up to 10.5 s, so the faults are not the cause. A burst's CPU time is 5 to 8 s on all cores, and the target needs less work.
- In the fifth burst, the cores computed for 63% of the time, and waited for other workers or their holders for 31%. They lost 4% to their hosts over the whole run.
- 14 of the 240 changes of at most 2% in CPU cost were blocked. They were not labelled.
- A worker's memory peaked at 11,440 of 16,384 MiB after 18 recordings, against 640 MiB a core after one. The caches take shares of the limit, which is probably the cause; a lower `--memory-mib` was not measured.

The measurement took 28 core-hours.
