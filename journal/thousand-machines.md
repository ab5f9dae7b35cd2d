# Model version 5 on 1,000 machines

[Earlier figures](earlier-figures.md#1000-machines) has the results, which are from 8012ea5. [200 and 1,000 machines](many-machines.md) has those of earlier designs.
The machines were virtual, with speeds that differ by up to two times, and each one's core also ran its network tunnel.

| Work on `busy` | bc927a7, on another cluster | 8012ea5 |
|---|---|---|
| A burst's longest wait | 15 s | 4.2 to 10.2 s |
| 200 changes | 40 s | 10.6 to 12.2 s |
| 400,000 hosts | One run takes 40 to 110 s | A burst's longest wait is 106 to 118 s |
| Throughput per core, relative to 128 cores | 37% on `calm` | 76 to 95% |

All 3,768 changes were answered, the benchmark found no wrong answer, and 39 verdicts that it computed again on the sequential engine were equal.
It blocked 265 of the 3,015 changes of at most 2% in CPU cost. Those were not labelled; [14 similar ones](shared-evidence.md) were.

## Procedure

Every machine followed one timeline by its own clock, so no fault had to travel. Faults were SIGKILL and SIGSTOP, not power losses. They came 4 s after the
start of the upload, 5 s with the leader's, and 15 s at 400,000 hosts. That is within 2 s of the start of each burst, except in the first large one, whose slow upload put them 8 s before it.

The procedure has one flaw. A restarted worker begins to load the cluster's latest snapshot, which is still that of the previous run, and finishes although a newer one arrives.
In the last large burst, all 115 sampled workers that survived decoded two snapshots on their one core. The first large burst followed a small snapshot, and was only 6 to 12 s shorter.
The first of the three runs on 128 workers followed a large one, and answered only 100 of 128 changes in 52 s, with twice the CPU time. It is left out of the
ratio, which it would raise.

## The rehearsal on 200 machines

At 400,000 hosts, 16 of 20 changes were answered in 134 s. Two fleet-wide changes had 539 of the 987 logged full runs, and duplicates and canceled runs were 30% of the work.
26 runs moved to eight machines by themselves, and then took 25 s or more instead of 7 to 15, because the leader kept assigning tasks to their peers. A run now
spreads only with a minute left. On 1,000 machines, that was at most 1% of the work.

## What to try next

1. A burst at 400,000 hosts takes 43,000 to 56,000 core-seconds, which fill 896 cores for 48 to 63 s. So 45 s needs less work, not only a shorter chain.
   Five of its six fleet-wide changes took over 3,700 core-seconds each. The large run had no debug logs, so its account is that of the 200 machines.
2. Stop loading a snapshot that is no longer the latest, unless a task needs it.
3. On 128 workers of 600 MiB, verdicts came ever more slowly, and some workers' memory never rose above 216 MiB. The tasks probably queue on a few of the 16 groups
   while others idle. That is a guess from those two observations.
4. Divide the topology. Every worker still holds all 210 MiB of it, and downloads the whole snapshot.

## Machine time

The 1,000 machines took 582 core-hours, 220 of them to start and to receive the files. All work on model version 5 took 1,161.
