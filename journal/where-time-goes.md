# Where the time goes

The main job is `scripts/bench-burst ./twin SEED`: 20 changes within 5 s, from 2 s after a cold snapshot of `busy` at the reference size.
It ran on one idle machine, with 8 workers of 4 cores and 3 servers. On a cluster of any size, `twin bench load --mode burst --profile busy --bursts 1` prints the same
[time table](../docs/scheduling.md#load-benchmark). The kinds of run are from `TWIN_DEBUG=1 LOGS=DIRECTORY` and `scripts/summarize-runs`.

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
