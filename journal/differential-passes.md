# Differential runs as passes

## Problem

The [dense step](dense-step.md) executes every service in every tick, and the [first differential engine](differential-execution.md) went with
the event queue. A change of one service then cost 49 core-seconds on `calm` and 92 on `busy`, although most of its runs differ from their
controls in a few services.

## Options

| Option | Outcome |
|---|---|
| Lockstep: a service joins in the tick of its first different input, after a replay of its earlier ticks | The prototype. Services join at different ticks, so each has a block to itself and uses one lane of 16. A candidate under a surge took 170 ms, against 88 with the event queue. It also needs its own code to deliver each kind of message. |
| Execute a growing set from tick 0 until no message to an outsider differs | Not built. The last, small additions would each repeat the whole set. |
| Passes over only the stale services, which correct the log | Chosen. A pass is an ordinary shard with packed blocks. The corrected log is the run's own, so controls start from other controls with no further code. |
| Saved states in the log, to start a pass at the first difference | Not built. A state is as large as a log, and a deployed change differs from tick 0. |

The model needed one change. A caller used to reload for a membership push in the order of the platform's queue, which a log by service does not
keep. It now reloads after its own replies, in the order of the pushes' ticks and senders.

A request to the platform does not make a run a full one. The pass executes the platform on the logged requests of the others, for 20 to 40 ms under
a surge, and only services with another reply become stale.

## When to give up

432 single-service changes under the 36 scenarios that do not depend on the change, on `busy` with seed 1, on a loaded machine. Each pass was timed with high
limits, and the limits below were applied to those times. A full run takes a mean of 705 ms, and the median differential run 8.

| Largest pass, of 3,000 services | Mean, ms | Runs that become full |
|---|---|---|
| 100 | 206 | 80 |
| 200 | 180 | 61 |
| **450** | 170 | 47 |
| 750 | 174 | 37 |
| 1,200 | 185 | 25 |
| The better of both ways for each run, with hindsight | 143 | |

All passes together may be three times the largest. From two to six times changes the mean at 450 by 1%. The runs that become full are about three quarters of the
cost, and no limit avoids that: near saturation, one scale-up shifts a latency by a step, and a thousand callers have another input.

## Cost of a change

Twelve random single-service changes on `calm` with seed 7, after one that stored the shared controls, on the loaded machine: 0.3 to 4.7 core-seconds, with a median of 1.6.
Eleven were under 3. The 50 candidates take a median of 0.15. Most of the rest is three or four full controls of scenarios whose faults depend on the change.

## Checks

The property test chains three runs on random fleets, changes, mixes, faults and process controllers. Of four planted omissions (backend resets, host lists over asynchronous
calls, health over boot calls, the platform's parameters), its 200 seeds found each, 7, 11, 21 and 1 times. One of them made the passes oscillate forever, so the test limits their count.
At 40,000 hosts, 41 of 41 runs with several passes had the sequential engine's digest.
