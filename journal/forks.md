# Forks before the first fault

## Problem

Full runs are about 85% of a burst. The built-in scenarios have their first fault after 10 minutes to 3 hours of six, and until then their runs are equal.

## Options

- **A parent run** without faults that saves checkpoints. On eight workers, each would execute it for about five forks, and it would cost a third of what they save. It also delays the first fork.
- **Chosen: every run saves the prefix that it executes anyway.** A restored state has the timers of the other run's faults. They are replaced, and one that stays too early has no effect.
- Skipping the first steps inside the shard needs no change to the kernel. But a checkpoint for a peer could then be taken in a skipped step, and resume wrongly on a worker without the prefix.
  So the kernel starts the shard at the fork's step, as it does from a checkpoint.

A prefix is published only after its run has succeeded, because that verifies the decisions of controller processes.

## Measurements

CPU seconds of the 50 candidate runs of one replicate of a fleet-wide change, on `busy` with seed 31. The three variants alternated run by run on a loaded machine, with equal digests.

| No forks | Forks within groups of six scenarios, as on eight workers | Forks among all, as on one worker |
|---|---|---|
| 17.2 | 16.4 | 15.7 |

That is far less than the 29% of the ticks that precede the mean first fault, because those ticks are the cheap ones. A checkpoint takes 8 MB.

A burst on 32 cores took 1,397, 1,236 and 1,205 core-seconds with forks and cheaper keys, and 1,612, 1,314 and 1,331 without. Its fleet-wide changes ended early in all six runs, through a fault that has since been fixed.
A worker's peak memory rose from 2.5 to 3.4 GiB for four cores.

## Fewer checkpoints

The first version saved one every 25 minutes, in every replicate. Once the step had become cheaper, saving took 21 of a burst's 843 core-seconds, mostly for checkpoints that no run used.
They are now 50 minutes apart, in the first four replicates. I measured that only together with [a limit on transient logs](burst-placement.md), so the gain of forks at today's step is unknown.

## Removed

Turned off alone, forks [changed no burst's cost](own-gains.md). Their removal was then timed alternately with `scripts/bench-burst ./twin 27183` on an idle machine:

| | With forks (c541f259) | Without |
|---|---|---|
| Core-seconds | 644, 535, 544, 581 | 571, 537, 608, 584 |
| Longest wait in seconds | 16.8, 12.7, 13.4, 14.5 | 14.8, 13.6, 15.7, 14.9 |
| Peak anonymous memory of the machine in GiB | 17.3 to 18.0 | 13.2 to 13.6 |

The ranges of the times overlap, and the memory is a quarter less. So forks are deleted, with `TestForksHaveTheResultsAndLogsOfWholeRuns`, which tested only them. c541f259 has the code.
The wrong guess was that the first gain, measured before cone pairs, would last: most of the runs that could fork are now cones.
