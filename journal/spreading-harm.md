# The cost of harm that spreads

## Problem

Harm that spreads from one service took up to 2,400 runs and 440 core-seconds, and no benchmark had it. The target for a burst with such harm was half of 60fe4f96's time,
with identical verdicts. **Fewer runs cannot reach it.** This file has the evidence, and the two changes to the cones that followed from it.

`twin bench load --spreading-share` draws that load. A hub with 50% more CPU is an outage, which a few cones confirm. The costly changes are those with moderate harm,
so the targets are drawn from the tenth of the services with the most hard callers. Six such changes cost 2, 11, 15, 25, 291 and 298 core-seconds in one process, whose cache of 4 GiB could not hold all controls.

## Where the time goes

`TWIN_DEBUG=1 LOGS=logs scripts/bench-burst ./twin 11 -- --spreading-share 0.15` and `scripts/summarize-runs`, at 10880b8f. It ran once, on four workers of a loaded machine, so only its CPU times count.

| Work | Core-seconds |
|---|---|
| Full candidates and inert pushes | 580 |
| Full controls, of which 215 are of replicates 4 to 31 | 320 |
| Full runs that some worker had executed before | 52 |
| Cones | 325 |
| Differential runs | 57 |
| All, of which the three spreading changes took 489 and the two fleet-wide ones 503 | 1,335 |

The two costliest of the six changes show the two ways to a high cost:

- **Own boundaries.** A longer start harms its service only in some replicates, so the rule rejects the shared boundaries. Each of 26 scenarios then executes 28 controls of 0.3 s, for a cone of 5 ms on each.
  Those controls are 81% of that change's cost. They do not depend on the change, so further changes on the snapshot get them from the caches that can hold them.
- **Exact pairs.** With 50% more CPU, exact pairs replace the cones of most scenarios. Nearly half of their candidates are full runs, and nearly all of their controls.

Model version 8 made a fleet-wide change 28% costlier (343 and 440 core-seconds, once each), because exact pairs replace the wide cones that cleared subjects. Every one of those runs enters an estimate.
A release of 50 services spends a third of its time on the full controls of its parts' faults, which the rule needs too.

## Runs that were examined

| Idea | Measured | Outcome |
|---|---|---|
| Different scenarios have equal runs | No two full runs of a fleet-wide change had the same digest. | None to omit |
| Skip a differential run that will spread | It executes a mean of 16 to 220 of 3,000 services before it gives up. After a first candidate that spread, 36% of the later ones did not. | Not built |
| Store the controls of cones | At the large size, repetitions on the same worker were 2% of the cones' time. | Not built |
| Start a cone's candidate from its control's replies | No gain: 2.8 and 2.9 s. Even 1% more CPU mostly alters some request. | Removed |
| End a rehearsal's other scenarios after its first failure | 719 of the 1,335 core-seconds came after that failure, and 387 of the spreading changes' 489. | Rejected. A rehearsal owes all its verdicts, and a suggested `accept` needs them. |
| Kubernetes' autoscaler | Six spreading changes in six scenarios: 148 core-seconds, once, which is about three times the stock one's. The adapter has a third of them, and no function of twin over 7%. | Unchanged |

## Each change by itself

A change executes cones of the same services thousands of times: a cache of eight sets would have had 93% hits. The binaries ran at the same time on four cores of the loaded machine, three times, on fleet seed 23,
which was not tuned on. Cells are the core-seconds of all cones of six spreading changes in six scenarios. All verdicts were equal.

| Change, cumulative | Cones | Differential runs | Full runs, which neither affects much |
|---|---|---|---|
| cdd3f4f9 | 5.9, 6.4, 5.9 | 10.5, 11.3, 10.6 | 35, 43, 42 |
| A cone's platform gives other services no reply (645b1628) | 6.2, 5.8, 6.2 | 12.6, 12.0, 12.2 | 49, 44, 39 |
| Passes over the same services share their wiring and their packed telemetry (c3091265) | 5.4, 5.4, 4.9 | 8.7, 10.8, 9.5 | 34, 44, 38 |

The first change is **within the noise**; a profile gave it 3% of the cones. [The trace of the pools](pool-trace.md) builds on it. Together they save 9 to 18% of the cones' time, which is about 3% of the burst.
Copying the telemetry at a block's first execution was better than at its second: 11.9 against 12.7 core-seconds, and 13.7 without sharing.
The garbage collector frees a packing that no run uses, and each has at most 32 MiB of telemetry.

## Wrong guesses

- `scripts/summarize-runs` showed 400 core-seconds of duplicates. A cone has the ID of its exact run, and only 52 were real.
- By the profile, set-up and the platform were half of a cone, so I expected to halve it. The wirings of growing cones are mostly used once, and what remains is spread over many functions.

## What stands in the way

Distinct full runs are two thirds of the burst, the rule reads each of them, and [the step](step-roofline.md) has no part left above 8%. Half of the time needs another rule:
fewer own boundaries, or less work after a rehearsal has failed.
