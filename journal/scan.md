# Finding latent loops

## Problem

A verdict compares a change with its control. With the slow-start loop already in the config, all 50 scenarios pass and name no
interaction. The target was 27 of 30 planted loops in a `busy` fleet of 3,000 services, within 5 minutes on 128 cores (38,400
core-seconds), with a burst's p99 at most 20% higher meanwhile.

## Design

A driver submits tasks that are pure functions of the snapshot: probe a service, confirm a loop, test a fix, evaluate a scenario. The
driver needs no fleet, so the leader runs the same code as `--local`. The ledger does not store results, which can be computed again.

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
