# Cheap and failed rehearsals

## Problem

In a burst with harm that spreads, over half of the CPU time belongs to rehearsals that have already failed. Those shared the regular level equally with all others.
And a failed change of 31 core-seconds waited 32 s, because it went last among its submitter's, behind a fleet-wide one.

## The rules

| Rule | Wait in the scheduler's simulation: before; after |
|---|---|
| A costly failed rehearsal counts four times in its submitter's share | Another wide change: 12.5; under 10 s |
| A regular narrow change counts an eighth while it has cost little | 24; under 15 s |
| A failed narrow change keeps its first 100 full runs before its submitter's older ones | 37; under 12 s |
| Express rehearsals under 8 times their costliest control go first | 3.5; 2.5 s |

They are weights and deferrals of at most 30 s, so none starves a rehearsal. Only a regular rehearsal that has not failed limits the express share.

## Measurements

`scripts/bench-burst EXECUTABLE 66029 -- --spreading-share 0.15`, alternately on an idle machine with 32 cores. The seed was not tuned on. The rules were not timed there one by one.

| Seconds | Before | After |
|---|---|---|
| Median wait | 4.7, 4.0, 4.0 | 4.1, 4.2, 4.3 |
| The failed change of 31 core-seconds | 32.7, 32.4, 5.9 | 6.5, 7.7, 5.9 |
| The earlier fleet-wide change | 37.7, 33.9, 33.7 | 31.2, 31.0, 30.8 |
| The burst | 41.7, 39.2, 38.0 | 38.3, 39.3, 38.2 |
| Core-seconds | 1,282, 1,196, 1,163 | 1,174, 1,199, 1,168 |

**The target, a quarter of the median wait, is missed: the median did not move.** It is that of a narrow change at the express level, which already paused all failed work.
The 17 changes that are neither fleet-wide nor costly need over 200 core-seconds, and the machine has 160 while they arrive.

The rules gain more where narrow changes outlast the express level. These are medians of an emulated burst with twice the work for its cores, once for each seed, and vary by a third between runs:

| Seed | 11 | 640 | 7301 | 52103 |
|---|---|---|---|---|
| Before | 9.1 | 11.1 | 19.4 | 13.2 |
| After | 6.9 | 10.1 | 18.7 | 8.5 |

## Rejected

| Option | Result |
|---|---|
| Only the first two rules, with every failed rehearsal counting four times | On 32 cores of a contended host, with seed 52103: medians of 9.1, 6.5 and 4.6 s against 4.8, 7.4 and 4.0. The cheap failed change still waited 20 to 28 s. |
| All rules, with cheap failed rehearsals counting four times too | Emulated: 9.9, 10.1 and 10.3 s against 15.8, 10.0 and 7.6. A crash of one service is among the cheapest changes, so delaying it can raise the median. |
