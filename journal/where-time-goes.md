# Where the time goes

The main job is `scripts/bench-burst ./twin SEED`: 20 changes within 5 s, from 2 s after a cold snapshot of `busy` at the reference size.
It ran on one idle machine, with 8 workers of 4 cores and 3 servers. On a cluster of any size, `twin bench load --mode burst --profile busy --bursts 1` prints the same
[time table](../docs/internals/scheduling.md#load-benchmark). The kinds of run are from `TWIN_DEBUG=1 LOGS=DIRECTORY` and `scripts/summarize-runs`.

There are two limits. The **CPU limit** is the CPU time that the burst used, divided by the 32 cores. The **hardware's limit** takes each full run at its
[roofline](step-roofline.md) of 30 ms, and scales the other runs alike. No burst ends before its last change has arrived, which is after about 5 s.

## 1. At the start of this work (f79c363c)

| | Seed 601 | 601 again | 603 | 615 |
|---|---|---|---|---|
| The burst took, in s | 44.9 | 43.2 | 40.2 | 33.3 |
| CPU limit | 36.0 | 33.4 | 33.2 | 27.7 |
| Hardware's limit; with the arrivals | | | | 1.8; 5 |
| Core-seconds of the workers; of the leader | 1,198; 13 | 1,108; 13 | 1,101; 12 | 929; 11 |
| **Half, 90% and all workers had finished, in s** | | | | |
| Loading the snapshot | 0.8, 0.8, 0.8 | 0.8, 0.8, 0.8 | 0.6, 0.9, 0.9 | 0.6, 0.6, 0.6 |
| Warming | Cut off by the burst | | | |
| The burst | 44.5, 44.8, 44.8 | 42.8, 43.0, 43.0 | 36.1, 40.2, 40.2 | 30.0, 33.1, 33.1 |
| **Waits, in s** | | | | |
| All changes: median; slowest 1% | 5.4; 43.9 | 4.5; 42.2 | 5.5; 37.7 | 2.8; 33.2 |
| One service: median; slowest | 4.9; 18.7 | 4.3; 11.0 | 5.5; 9.3 | 2.8; 7.8 |
| **The cores' time in the burst, up to the 90%** | | | | |
| Computing | 71.1% | 74.5% | 79.4% | 80.5% |
| Garbage collection; kernel | 1.5%; 7.2% | 1.5%; 0.9% | 1.4%; 1.0% | 1.5%; 0.9% |
| Sending; disk | 0.4%; 0 | 0.4%; 0 | 0.4%; 0 | 0.5%; 0 |
| Idle while tasks were queued | 3.8% | 4.7% | 7.6% | 6.8% |
| Idle while none was, waiting for other workers' runs | 16.0% | 18.0% | 10.1% | 9.8% |
| The last worker: work relative to the median; idle | 0.99; 23% | 0.95; 27% | 1.15; 7% | 1.18; 3% |

With eight workers, the 90% is the last. The 7.2% of the first column is the first touch of a fresh virtual machine's memory.
Before the burst, 13 to 22% of the time goes to waiting for the snapshot, and 11 to 19% to waiting until seven eighths of the workers have it.

| Runs of a further burst with seed 615 | Count | Core-seconds |
|---|---|---|
| All | 10,084 | 880 |
| Full | 1,636 | 756 |
| Full runs of the two fleet-wide changes | 1,290 | About 630 |
| Prewarmed controls | 143 | 61 |
| Full runs that repeat another worker's | 165 | 46 |
| Differential runs and cones | 8,280 | 110 |

- **The machines are busy,** and 70% of their work is replicates of two fleet-wide changes. Collection, sending, disks and the leader together are under 4%.
- **The last workers are last because they wait for others.** No machine was slower, and none failed. The last verdicts ask for their replicates in successive rounds, which leave
  10 to 18% of the cores idle. The longest wait is always a fleet-wide change.
- **A change to one service needs 7 core-seconds,** or 0.2 s of the machine, and waits 3 to 5 s. It arrives before the controls exist, and shares the cores equally with each other submitter.

## 2. With four exact pairs for a wide change, and the express level (8457c6f0)

Seed 731 was not tuned on. It ran alternately with bef07d70, the code of the first table. In the first pair, the cores waited 31 and 54 s for their host, in the others 1 to 31 s.

| | bef07d70 | 8457c6f0 |
|---|---|---|
| The burst took, in s | 38.7, 32.2, 31.5 | 25.7, 21.8, 19.7 |
| CPU limit | 33.5, 28.5, 28.5 | 20.4, 18.5, 17.1 |
| Hardware's limit, as a fifteenth of that; with the arrivals | 1.9; 5 | 1.1; 5 |
| Core-seconds of the workers; of the leader | 1,117, 953, 957; 11 to 13 | 691, 634, 589; 9 to 12 |
| **Half, 90% and all workers had finished, in s (third run)** | | |
| Loading the snapshot | 0.6, 0.6, 0.6 | 0.6, 0.6, 0.6 |
| The burst | 31.1, 31.4, 31.4 | 19.6, 19.6, 19.6 |
| **Waits, in s** | | |
| All changes: median | 8.6, 5.5, 4.9 | 6.1, 3.5, 3.1 |
| The slowest 1% | 36.9, 30.4, 29.7 | 21.0, 17.8, 15.8 |
| One service: median | 6.8, 4.3, 4.1 | 5.8, 3.1, 2.7 |
| A crash of one service: median | 23.5, 20.6, 23.1 | 7.1, 3.8, 3.1 |
| 120 overloaded services | 7.1, 5.5, 4.8 | 13.7, 9.3, 9.8 |
| **The cores' time in the burst, up to the 90%** | | |
| Computing | 86, 88, 90%, with the next two rows | 76, 81, 83% |
| Garbage collection; kernel | | 1.5%; 1.3% |
| Sending; disk | | 0.4%; 0 |
| Idle while tasks were queued | 5, 5, 6% | 9, 9, 10% |
| Idle while none was | 7, 6, 4% | 6, 6, 4% |
| The last worker: work relative to the median; idle (third run) | 0.95; 14% | 0.95; 16% |

The last workers again only waited for others' runs. The fleet-wide changes fell from about 650 to 340 core-seconds, which is the rule's gain; [the express level](express-level.md) only reorders.

## 3. With the exact screening of wide changes restored (01cb0923)

Neither seed was tuned on. Seed 31415 ran alternately with bef07d70, which took 1,691, 1,544 and 1,525 core-seconds, and 58, 52 and 53 s. Seed 731 ran on a contended host, so its
difference from the second table is not only [the screening](wide-changes.md#accuracy).

| | Seed 31415 | 731 |
|---|---|---|
| The burst took, in s | 38.7, 37.1, 38.3 | 28.0, 28.2, 30.2 |
| CPU limit | 34.0, 33.3, 33.6 | 22.8, 23.4, 24.0 |
| Hardware's limit, as a fifteenth of that; with the arrivals | 2.2; 5 | 1.6; 5 |
| Core-seconds of the workers | 1,132, 1,111, 1,116 | 771, 786, 801 |
| Half, 90% and all workers had finished the burst (third run) | 37.6, 38.2, 38.2 | 29.7, 30.1, 30.1 |
| Median wait | 5.6, 5.8, 5.1 | 3.4, 5.6, 6.2 |
| The slowest 1% | 36.4, 34.9, 36.0 | 25.2, 26.2, 28.4 |
| Computing | 84 to 87% | 74 to 78% |
| Garbage collection; kernel; sending | 1.5%; 1.3%; 0.4% | 1.6%; 2.4 to 3.9%; 0.5% |
| Idle while tasks were queued; while none was; inside runs | 8 to 9%; 1 to 3%; 0 | 10%; 2 to 3%; 6 to 8% |

With seed 31415, the last workers had 0.97 to 1.07 times the median work, and waited for others.

## 4. Release 0.5.0 (ef4bfd79 and 8f42eb4f)

Wide cones now [clear fewer subjects](wide-changes.md), and [forks are gone](forks.md#removed). docs/internals/performance.md has the comparison with 0.4.0. No seed was tuned on.

| | Seed 27183 | 27184 | 27185 |
|---|---|---|---|
| The burst took, in s | 23.5, 21.4, 21.6 | 31.2, 30.1, 28.2 | 35.0, 31.6, 32.1 |
| CPU limit | 21.3, 19.6, 19.6 | 29.1, 27.6, 25.8 | 32.8, 29.1, 30.0 |
| Hardware's limit, as a fifteenth of that; with the arrivals | 1.3; 5 | 1.8; 5 | 2.0; 5 |
| Core-seconds of the workers | 725, 671, 671 | 972, 930, 872 | 1,095, 979, 1,007 |
| Half, 90% and all workers had finished (third run) | 21.4, 21.4, 21.4 | 28.1, 28.1, 28.1 | 32.0, 32.0, 32.0 |
| Median wait | 1.7, 1.0, 1.1 | 3.1, 3.4, 3.4 | 5.7, 3.6, 4.7 |
| The slowest 1% | 19.1, 17.7, 17.2 | 27.2, 26.1, 24.2 | 34.2, 30.8, 31.3 |
| Computing | 85 to 87% | 86 to 88% | 89 to 90% |
| Garbage collection; kernel; sending | 2%; 1 to 3%; 0.4% | 2%; 2 to 4%; 0.4% | 2%; 1%; 0.4% |
| Idle while tasks were queued; while none was | 8 to 9%; 1% | 7 to 9%; under 1% | 6 to 8%; under 1% |

The stricter cones have a price. With debug logs and seed 27184, 4005ffa1 took 995, 888 and 803 core-seconds, and ef4bfd79 alternately 1,132, 1,095 and 1,097. The full runs rose from about 1,400 to 1,800,
of which 1,240 belong to the two fleet-wide changes. Full runs that repeat another worker's are about 3% of the CPU time, so no scheduling can recover that.
The earlier ratio of 0.26 to 0.4.0 was that of one favourable seed on a contended host, and of a rule that lost approvals.

## 5. Model version 8, before the work on its waits (cd483d80)

Seed 88271 ran alternately with 0.5.0.

| | 60fe4f96 | cd483d80 |
|---|---|---|
| The burst took, in s | 38.2, 34.5, 31.8 | 44.3, 39.2, 40.7 |
| CPU limit | 32.7, 29.6, 27.0 | 39.1, 34.5, 36.3 |
| Hardware's limit, as a fifteenth of that; with the arrivals | 2.0; 5 | 2.4; 5 |
| Core-seconds of the workers | 1,090, 996, 910 | 1,293, 1,148, 1,204 |
| Those of the two fleet-wide changes | 807, 740, 676 | 1,014, 894, 943 |
| Half, 90% and all workers had finished (third run) | 31.7, 31.7, 31.7 | 40.6, 40.6, 40.6 |
| Median wait | 3.3, 2.1, 1.8 | 2.3, 2.3, 1.7 |
| The slowest 1% | 36.8, 33.3, 29.8 | 43.1, 38.0, 39.4 |
| Computing | 77 to 83% | 84 to 86% |
| Garbage collection; kernel; sending | 2%; 1 to 6%; 0.4% | 2%; 1 to 2%; 0.4% |
| Idle while tasks were queued; while none was | 9 to 10%; 5% | 7 to 8%; 4 to 5% |

Model version 8 costs 20% more, all of it in the fleet-wide changes, and with the same count of runs. The last workers had the median work, and waited for others.

## 6. After that work (a6a65407)

Seed 88271 ran alternately with cd483d80. In the first pair, the cores waited 93 and 21 s for their host, and in the others under 4 s.

| | cd483d80 | a6a65407 |
|---|---|---|
| The burst took, in s | 51.9, 40.5, 39.0 | 40.8, 37.9, 34.6 |
| CPU limit; the hardware's is a fifteenth | 42.9, 35.2, 34.1 | 36.6, 34.4, 32.0 |
| Core-seconds of the workers; of the leader | 1,413, 1,168, 1,137; 13 to 16 | 1,219, 1,147, 1,076; 15 to 18 |
| Half, 90% and all workers had finished (third run) | 38.9, 38.9, 38.9 | 34.4, 34.4, 34.4 |
| Median wait; the slowest 1% | 6.3, 2.2, 2.1; 50, 39, 38 | 2.5, 1.4, 1.3; 39, 35, 33 |
| Computing | 75 to 84% | 86 to 89% |
| Garbage collection; kernel; sending | 2%; 1 to 5%; 0.4% | 2%; 1%; 0.4% |
| Idle while tasks were queued; of that, beside needed ones | 9 to 11% | 5 to 7%; 1 to 3% |
| Idle while none was; inside runs | 4 to 6%; 0 | 0; 2 to 5% |

The target of 3% beside queued tasks is missed on this seed, and met on seed 63529 in two of three runs (1.2, 3.5, 1.6%, against 8 to 11% in 0.5.0).
That burst with spreading harm alternated with 0.5.0, but its cores waited 11 to 750 s for their host. The CPU time was equal: 1,581, 1,473 and 1,280 core-seconds against 1,407, 1,470 and 1,393.
**Its median wait was longer in two of three pairs,** also at similar waits for the host. I do not know whether spare attempts cause that when the host takes cores away.
On a quiet host, 47b591d7 alternated with 0.5.0 again: the burst took 41.5, 42.4 and 45.4 s against 49.9, 39.3 and 48.2, with median waits of 3.6, 2.3 and 3.9 s against 7.7, 2.4 and 3.4.
It used 1,233, 1,306 and 1,350 core-seconds against 1,449, 1,179 and 1,397, and idled beside queued tasks for 2 to 4% of the time against 9 to 12%. So the time is equal within the noise.

Under a flood (seed 63), another team's median wait was 1.5 to 2.1 times its idle one of 0.17 to 0.44 s, against 1.6 to 2.0 times at cd483d80.

The 20 versions alternated with 0.5.0 at 266a46b6, and took 1,173 to 1,410 core-seconds against 1,050 to 1,182. Hubs wait 4 to 6 s instead of 6 to 11, and several cheap versions longer than before.

On 128 cores (f74cd39e), the longest burst took 14.3 s against a CPU limit of 6.4; half of the workers had finished after 12.8 s, and all after 13.9.
They computed for 43% of the time, and waited for others' runs for 44%. In 0.5.0 it took 23.6 s, with 30% and 54%, and two workers ran at half speed. An earlier cluster gave 0.5.0 a p99 of 9.1 s on another seed, so one pair of runs proves little.

## What stands in the way

- **The longest wait is within 1.1 times the CPU limit,** and that is 15 times the hardware's. So the cost of [a run](step-roofline.md) and the count of exact pairs decide it. No schedule gains over a tenth on 32 cores.
- **Half the time for spreading harm needs fewer verdicts:** [55% of the work](spreading-harm.md) follows a rehearsal's first failure. The job is all 50 verdicts, so I kept them.
- **On 128 cores, a fleet-wide change is a chain of rounds.** Speculation stops at half of the cores; a higher limit is the next thing to try.
- **A median of 0.5 s for one service needs less work.** The 18 narrow changes take about 200 core-seconds, and the controls that the 2 s before the burst did not finish about 30. The machine has 160
  while they arrive. An idle cluster answers one in 0.3 to 0.5 s.
