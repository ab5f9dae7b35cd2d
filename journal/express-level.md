# The express level

## Problem

A change to one service needs about 7 core-seconds, a fifth of a second of 32 cores, and waited 3 to 5 s in a burst. [The time table](where-time-goes.md) showed busy machines.
Its full runs queued behind those of fleet-wide changes, and its short ones shared their cores with them.

## Options

| Option | Result |
|---|---|
| A larger weight for short rehearsals | Not built. A weight only divides the cores that become free, and a full run holds one for 0.5 s, or 10 s at the large size. |
| **Chosen:** two levels in each priority, with the existing pausing of runs | Below |
| Prewarming as express work | On two cores, a wide change waited 10 s instead of 4 for replicates that it did not need. A narrow change requests its own controls anyway. |
| Bound the express share by demoting all express jobs whenever a debt is exceeded | New ones were express at once, and the demoted ones filled the regular slots. In the simulation, a wide change got 8 of its 48 runs in a minute. The suspension now lasts until the debt is 0. |

## Measurements

`scripts/bench-burst` on one idle machine, once each: median waits in seconds, without and with the level.

| Seed | One service | A hub | 120 overloaded services | The longest |
|---|---|---|---|---|
| 615 | 3.9, 2.0 | 5.1, 4.6 | 24.5, 5.2 | 31.8, 28.7 |
| 603 | 4.7, 2.1 | 6.0, 8.0 | 9.0, 7.5 | 30.5, 31.9 |

Three further changes were measured together, on a later commit and a slower host, with two of them switched off in turn. Each cell is one run, and differences under a tenth are noise.

| Variant: median and p90 for one service; longest wait | Seed 615 | Seed 603 |
|---|---|---|
| Before them, on a contended host | 6.5, 8.8; 28.3 | 5.4, 7.1; 29.0 |
| Express rehearsals in order of acceptance, no more running threads than cores, and a budget by the costliest control | 3.2, 4.5; 21.1 | 4.0, 5.2; 27.4 |
| The same with equal shares among express rehearsals | 2.7, 5.1; 20.9 | 3.8, 6.6; 27.8 |
| The same with a thread for each core for short runs, and another for long ones | 2.8, 3.9; 19.7 | 3.4, 5.3; 23.8 |

- I expected the order of acceptance to halve the median. It lowered only the p90.
- The first budget was 40 times the control of whichever task had just ended. The control without faults costs a third of the others, so ordinary changes were demoted.
- Twice as many threads as cores may be up to a tenth faster in a burst, because a worker then borrows the idle cores of others on its machine. It also halves the speed of an express run
  beside a flood. The limit stayed for [that](teams.md#a-flood-by-one-team), although its part of that gain was not measured by itself.
- Choosing the next submitter took time quadratic in their number, 35 of the 91 s of two tests. The cursors are now kept sorted.

## Changed tests

| Test | Change |
|---|---|
| TestRandomFaults | It waits 2 s longer for each unfinished prewarmed control before it looks for leaks. One core needs 36 s for them, and the fixed 30 s sufficed only while no rehearsal paused them. |
| TestNoReuseRehearsalsShareNothing | It counts started attempts instead of messages, because a demotion sends an assignment again. |
| TestFrozenWorkerDelaysShortTasksByUnderHalfASecond | It now passes with its original 500 ms. The expected failure has moved to the test without a backlog. |
| The simulated worker | It takes a lower priority from an assignment, as a real one does, and keeps the order of assignment within a level. |
