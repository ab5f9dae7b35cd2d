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
scenarios either: no failed request and no repair. The planting was wrong, and the search for findings has not changed since.

| Kind | What the planting lost | Now |
|---|---|---|
| `google-cloud-2025` | Sixty hosts boot against six. It took any services of 8 to 100 hosts, and a boot storm's load is proportional to that ratio. | Each role goes to the unused service of the nearest size. |
| `slack-2021` | Removed hosts return slowly, through `platform.provision_rate: 1`. That key is fleet-wide, so it was left out. | The service starts in 15 minutes instead. |

## Fixes that fail

No fix had passed in that first measurement only because it ended after 110 s. With time, most do. Of the rest, many harm a third service: the traffic
that a fix restores overloads a callee. So the last attempts add a remedy for the violating services; its gain was not measured by itself.
Those attempts read the failing verdict, so a rehearsal now waits for the scenarios before a failing one. Otherwise the fix would depend on timing.

## Measurements

One run on 32 cores, with a seed that development did not use:

    GOEXPERIMENT=simd go test ./examples/incidents -run Recall -v -scan-services 3000 -scan-seed 11 -scan-copy-load -scan-time-limit 110s

| After | Seconds | Core-seconds |
|---|---|---|
| All probes | 28 | 754 |
| 33 confirmed findings | 32 | 815 |
| A fix for 31 of them | 43 | 1,096 |

It found 24 of the 30 planted loops. The six others, three each of `slack-2021` and `google-cloud-2025`, do no lasting harm under their own
scenario in that fleet. It found all 18 that do. At the time limit, 5 fixes had failed a rehearsal, none had passed, and 26 had not been
rehearsed in the 50 scenarios: that step costs hundreds of core-seconds per fix there, and dominates a complete scan.

`SCAN=1 scripts/bench-load --mode burst --bursts 1 --changes 10 --verify 0 --seed N`, calm reference fleet, 32 cores:

| Seed | p50 without, with a scan | p99 without, with a scan |
|---|---|---|
| 3 | 0.85 s, 1.38 s | 5.19 s, 5.52 s |
| 4 | 1.60 s, 1.81 s | 5.52 s, 5.58 s |
| 5 | 0.77 s, 0.71 s | 5.06 s, 4.87 s |
