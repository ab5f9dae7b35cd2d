# Stragglers, second holders and the spare slot

## Problem

With a tenth of the workers at a fifth of their speed and one frozen, the p99 wait over 200 changes may rise by 30%. The
first rules assumed tasks of about a second. A single-service task takes about 20 ms, so 30% of the p99 is now about 0.2 s:
less than one control run, and less than one heartbeat interval. The faults alone remove 11% of the capacity.

## In virtual time

`go test ./internal/scheduler -run '^$' -bench Stragglers -benchtime 1x` simulates 32 workers of one core, with costs close to
the measured ones. It ranks policies, and does not measure the product. Cells are the p99 in seconds without / with faults,
as means of 20 seeds. All but the first column have bursty arrivals.

| Policy | One at a time | 3 a second | 10 a second | 5 a second, a tenth fleet-wide |
|---|---|---|---|---|
| Before | 0.61 / 0.88 | 2.05 / 2.45 | 2.63 / 3.06 | 4.05 / 5.15 |
| A: an idle cluster gives each control run a second holder | 0.61 / 0.72 | 1.25 / 1.51 | 1.58 / 2.14 | 3.62 / 4.67 |
| B: tasks from 4 ms, not 20 ms, are speed samples | 0.61 / 0.79 | 2.05 / 2.27 | 2.63 / 3.12 | 4.05 / 5.07 |
| C: slow workers steal nothing | 0.61 / 0.88 | 2.05 / 2.37 | 2.63 / 3.06 | 4.05 / 5.17 |
| A, B and C | 0.61 / 0.70 | 1.25 / 1.47 | 1.58 / 2.08 | 3.62 / 4.62 |
| **Chosen:** these, and probes | 0.61 / 0.66 | 1.25 / 1.48 | 1.58 / 2.03 | 3.62 / 4.51 |
| A, B, C, and suspicion after 0.6 s of silence | 0.61 / 0.66 | 1.25 / 1.45 | 1.58 / 2.08 | 3.62 / 4.59 |
| A, B, C, and a lag margin of 0.1 s | 0.61 / 0.67 | 1.25 / 1.45 | 1.58 / 2.10 | 3.62 / 4.51 |
| Only: all duplicates start ahead of the queue | | 2.05 / 2.48 | 2.63 / 3.02 | 4.05 / 4.91 |
| Only: slow workers get no tasks | | 2.05 / 2.37 | 2.63 / 3.08 | 4.05 / 4.97 |

The second holder was meant for failures, and gains most without them: a burst no longer queues behind one holder. It doubles
the control runs per snapshot, on cores that were idle. C stays because it saves up to 17% of the control runs. The short lag
margin would duplicate every task of a costly change, which the simulation does not contain; a probe tells those from a frozen worker.

## On real processes

Reference fleet, 32 workers of one core on a 32-core virtual machine that ran nothing else, 200 single-service changes in 20 s.
Runs without and with faults alternated. The p99 in seconds, for three seeds:

| Version | Without faults | With faults | Rise |
|---|---|---|---|
| Before (other seeds; the host delayed all runs but the last) | 4.05, 4.15, 4.90 | 2.65, 3.88, 1.19 | noise |
| A, B and C | 0.90, 0.68, 0.60 | 2.08, 0.92, 0.84 | +131%, +35%, +39% |
| With probes | 0.91, 0.81, 0.39 | 2.68, 0.86, 0.72 | +193%, +6%, +88% |

**The target is missed.** The probes' gain is within the noise here: two seeds improved and one got worse. With one change at a
time, the only complete pair gave 0.27 s without and 0.25 s with faults; three other runs hit the measurement's time limit.

A log of late attempts for the first seed, on a busy machine, showed two causes. Scenarios that select relative to the change
have no stored control run, and took up to 3 s on a slow worker while no core was free to duplicate them. And tasks waited up
to 4 s for the holders of the costliest scenarios, while further holders computed those control runs.

Giving slow workers no tasks at all (`&& !w.speed.isSlow` in `newPlacement`) addresses the first cause. With faults it gave 2.26,
0.72 and 0.49 s, which is +147%, -11% and +28% over the earlier runs without faults. It was not adopted then: those runs did not
alternate with the current version, and a worker that is wrongly classified would stay idle for 30 s, a cost under overload that is unmeasured.

## Later: no tasks for slow workers, and samples by duration

That rule was then adopted with an exception: a slow worker still gets tasks while over 64 per core are unfinished. By itself it showed
no gain. A task log on a busy machine showed why: tasks had become so short that most fitted in one 20 ms time slice of a throttled worker, and their
samples hid the few long ones, so one of the three was not classified. Samples now count by duration, and relative scenarios give samples too.

The same load as above, with a faster model. The p99 in seconds, from seed 11 on:

| Version | Without faults | With faults | Rise |
|---|---|---|---|
| Neither (b819182) | | 0.70, 0.49, 0.68 | |
| No tasks for slow workers (f807d7e) | 0.50, 0.51, 0.36 | 0.54, 1.01, 0.64 | +8%, +98%, +76% |
| And samples by duration (5419f0b) | 0.65, 0.48, 0.36, 0.42, 0.42 | 0.60, 0.61, 0.56, 0.51, 0.43 | -7%, +28%, +56%, +22%, +3% |

Four of five seeds meet the target. The allowed rise is now 0.1 to 0.2 s, about the time that an unanswered probe takes.

## The spare slot

The p99 of a burst of 20 on 8 workers of 4 cores, in seconds:

| Order within each pair | With the slot | Without it |
|---|---|---|
| With it first (the host delayed these runs) | 10.0, 5.1, 3.2 | 8.6, 4.2, 3.0 |
| Without it first | 4.9, 3.7, 5.2 | 5.9, 3.7, 5.1 |

That shows no gain and no loss: among four cores, one is soon free. The slot is for workers of one core. There, in virtual time
and with a tenth of the changes fleet-wide, it lowers the median from 0.97 to 0.69 s and the p99 from 3.88 to 3.62 s. So it
stays, though that gain is unconfirmed on real processes.

## Hysteresis for slow workers: no gain

In task logs of seeds 13 to 15 with faults, each run's longest wait (0.69 to 0.94 s) was a task on a slow worker, not on the frozen one.
One began 15 s into the load, in a burst. The guess was that spare slots then double the mean time per CPU second, so that a slow worker
stops counting as slow. Commit 47e0d56 kept it slow down to half of the threshold. The p99 in seconds on seeds 21 to 25, alternating:

| Version | p99 | Rise |
|---|---|---|
| Without faults (47e0d56) | 0.89, 0.72, 0.43, 0.44, 0.50 | |
| With faults (5821608) | 1.10, 0.80, 0.52, 0.39, 0.53 | +24%, +11%, +19%, -11%, +6% |
| With faults and hysteresis (47e0d56, reverted) | 0.77, 0.98, 0.50, 0.48, 0.50 | -13%, +37%, +15%, +10%, -1% |

Both rise by 10% on average, about the lost capacity. A single pair says little: seed 13 had a p99 of 0.36 s without faults above, and
0.57 s in these logs, again without faults.
