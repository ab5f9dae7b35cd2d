# Differential execution

## The problem

A change to one service alters little of a run, yet each of 50 scenarios executed all 3,000 LPs again. The goal was a
cost proportional to the difference, the same digest, logs small enough to keep 50 and their replicates, and never
over 1.15 times a full run.

## Options

| Option | Outcome |
|---|---|
| Time Warp started from a log, with anti-messages against logged events (the original plan) | Not built. Logs would have to travel to peer workers, and dormancy would have to roll back. A median differential run turned out to take about 5 ms, which is ten GVT rounds. |
| One core, on the sequential engine's stepper, with LPs attached and detached | Chosen. |
| Logs by sender and by receiver | Not needed. One log per target is enough: outputs are compared when they are due, and each LP lists the targets that it sends to. |
| Rejoin only when state and pending events match | Not needed. Comparing the state suffices, because a pending event that differs wakes its receiver when it is due. |
| Compressed states | Not needed. The model encodes runs of equal hosts, and a log is 2 to 9 MB. |

## First measurement

Reference fleet, 50 scenarios, CPU seconds on the shared, loaded development machine, one pass:

| Runs | Seconds |
|---|---|
| Controls, sequential engine | 13.2 |
| Controls, recorded as differences from no-fault (258 MB of logs in all) | 14.3 |
| `safe` from the logs | 0.9 |
| `slow-start` | 1.2 |
| `hub-cheaper` | 3.0 |

I expected controls to become cheaper as differences from no-fault. They did not: half of the faults touch nearly
every LP, and encoding 25 states per LP took 18% of the recording time. The gain there is memory, for narrow faults.

## The worst case

With 75% of the services changed, a differential run took 1.1 to 1.3 times a full one in sum and up to 1.5 times in
one scenario. By the profile, 9% went to rejoining, 6% to waking and 3.5% to comparing events: LPs rejoined at one
boundary and woke again soon after. The changes:

- The log is ignored if changed LPs hold over 50% of its events. The first guess was 85%.
- While over half of the LPs are awake, states are compared at every sixth boundary only.
- An LP that was idle in both runs is not encoded again.

Timing noise on that machine (30%) exceeded each of these, so I have no gain for each by itself.

That was not enough. With a third of the services changed, the 50 runs cost 0.94 to 1.00 times the full ones, and the
worst scenario 1.45 times (best of four timings): waking took 17% and rejoining 8%. With a tenth they cost 0.70 times
(worst 1.29), and with a fortieth 0.32 (worst 0.88). So the log is also ignored above 15% of the LPs. The same method
gave worst ratios of 1.3 to 1.5 for a fleet-wide change, which uses no log at all, so it cannot resolve 1.15 for one
scenario. The bound is measured per change, not guaranteed per scenario.

## Checks

52,000 random models, each with four runs derived from each other's logs, equal the sequential engine. Of three planted
defects the random test caught one. The second (an idle LP rejoining a log that had moved on) now has a scripted test.
The third changes nothing unless an LP's state is empty.

## Two shortcuts that were wrong together

The whole-verdict property test failed once in a late CI run: a zone's final state, and so the trace digest, differed from the full
run's. One shortcut skipped state comparisons while most LPs were awake. The other reused the previous comparison if the LP had been
idle since, and the log had been idle *in the latest segment*. After skipped boundaries the log could have changed earlier, and
the LP then rejoined a state that was not its own. Neither the kernel's random models nor two fault campaigns had reached this.

The shortcut now compares the log's event count with that at the previous comparison. The failing case is a test, and 24,000 further
random cases of three changes each agree with full runs.
