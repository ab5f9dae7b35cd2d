# Finding latent loops

## Problem

A verdict compares a change with its control. With the slow-start loop already in the config, all 50 scenarios pass and name no
interaction. The target was 27 of 30 planted loops in a `busy` fleet of 3,000 services, within 5 minutes on 128 cores (38,400
core-seconds), with a burst's p99 at most 20% higher meanwhile.

## Design

A driver submits tasks that are pure functions of the snapshot: probe a service, confirm a loop, test a fix, evaluate a scenario. The
driver needs no fleet, so the leader runs the same code as `--local`.

| Probes | Core-seconds per service, at 3,000 services |
|---|---|
| Exact differential runs | 4.2, over the first 896 services |
| One pass over the neighborhood, with exact runs only to confirm | 0.25, over all services |

The two rows have different seeds and plantings. At 400 services they were about 3 and 0.5. The guess that a fault in one service is a
narrow run was wrong for severe faults: errors reach every indirect caller, the lost load reaches their callees, and 83% of the time was in full runs.

## What failed

- Any service with sustained errors and some record of its own counted as an origin. One collapsed hub gave 55 findings, because its callers
  also retried or had a recorded crash. Subtracting the errors that hard callees explain left 6.
- The most frequent cyclic chain was usually `scale_up -> scale_down`, which every autoscaler has. Such chains now count only with 16 reversals.
- `azure-2012` ends with its fault, so no harm remains afterwards. It needed a trigger whose harm counts during the fault. A baseline that had
  the outage but not the restart worked on the example and failed in a busy fleet, whose membership pushes restart the service anyway.
- Counting an outage of one span instead of four found no further planted loop. It added three ordinary reimages to a calm fleet of 110 services.
- Rehearsing each fix in 50 scenarios before looking for the next finding's left 38 of 45 findings without one at the time limit.

## Surviving a change of leader

At first the leader kept searches in memory, because their results can be computed again. The CLI then started again, but a scan that the
console had started vanished, and so did every result.

| Option | Decision |
|---|---|
| Save each task's result | Not built: over 3,000 ledger writes for one scan. |
| Save the request and the result, and repeat the work | Chosen for suggestions, which take seconds. A scan would lose minutes of its time limit. |
| Also save a checkpoint every 5 s | Chosen for scans. It holds the length of the probed prefix, the candidates and the finished findings. |

A request only saves a record, and the leader executes whatever the ledger lists as running. So a start and a takeover are the same code.

## The six missed loops were not loops

The first measurement found 24 of 30 (commit 9239e2a, seed 11, `-scan-copy-load`). The other six did no lasting harm under their own
scenarios either: no failed request and no repair. The planting was wrong: once it was corrected, the same search found 16 of 16 in each of two smaller fleets.

| Kind | What the planting lost | Now |
|---|---|---|
| `google-cloud-2025` | Sixty hosts boot against six. It took any services of 8 to 100 hosts, and a boot storm's load is proportional to that ratio. | Each role goes to the unused service of the nearest size. |
| `slack-2021` | Removed hosts return slowly, through `platform.provision_rate: 1`. That key is fleet-wide, so it was left out. | The service starts in 15 minutes instead. |

## Fixes that fail

No fix had passed in that first measurement only because it ended after 110 s. With time, most do. Of the rest, many harm a third service: the traffic
that a fix restores overloads a callee. So the last attempts add a remedy for the violating services; its gain was not measured by itself.
Those attempts read the failing verdict, so a rehearsal now waits for the scenarios before a failing one. Otherwise the fix would depend on timing.

## A real miss

With `-scan-keep-load`, planted services keep their own utilization and latency. On seed 13 the scan found 15 of 30. Fourteen of the others did no lasting harm
under their own scenarios; whether another fault would start them is not known. The last was the worst loop of that fleet. Its probe found it, but in the exact run its harm
spread to a distant callee of its own, to which the loop was then attributed. The probe has those callees frozen, so it already shows that the loop does not need them.
The exact run now only has to confirm the harm, and the scan finds 16.

That run also showed fixes that combined every remedy, because removing one was tested against a verdict that failed anyway. Combinations are now reduced by the loop alone.
Half of its findings were callees of caches that pushes kept cold, for which only more hosts were offered. `reload: hot` in the cache is now a remedy.

## Measurements

One run on 16 workers of 8 cores, at commit 8b6b8f9, with seed 31, which development did not use:

| After | Seconds |
|---|---|
| All probes | 18 or less |
| 52 findings, with all 30 planted loops; each reproduced in a full sequential run | 26 |
| A first fix for 49 | 75 |
| A passing fix for 41 | 182 |
| The end, with a passing fix for 45 | 293 |

The last 110 s try the remedies of eight findings one after another. Trying several at once was not built.
Two of the three findings without a fix had callers that also failed in other loops, which no fix of theirs could end. Such callers no longer count.
Both now get a fix that passes their own scenario; the whole measurement was not repeated.

The p99 wait of `twin bench load --mode burst --profile busy`, with the same changes and snapshots in each pair. With so few changes, the p99 is the longest wait.

| Cores | Seed | Changes | Without a scan | With one | Change |
|---|---|---|---|---|---|
| 128 | 41 | 40 | 5.41 s | 6.44 s | 19% |
| 32 | 1 | 20 | 15.62 s | 17.03 s | 9% |
| 32 | 2 | 20 | 20.66 s | 21.16 s | 2% |
| 32 | 3 | 20 | 9.07 s | 9.39 s | 4% |

All of those bursts met a scan that was probing or confirming. A burst during the rehearsals of fixes was not measured.
