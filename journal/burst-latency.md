# The wait in a burst

## Problem

The target is a p99 of 10 s for bursts of 20 changes in 5 s, on a fresh snapshot and 128 cores, while a machine fails.
The first probe (commit 9c7e388, 16 machines of 8 cores, round trip 3 ms, no faults) was far from it:

| | Wait | Core-seconds |
|---|---|---|
| Single-service change | p99 3.4 s | median 0.8 |
| Fleet-wide change | 45 s to over 60 s | 235 to over 300 |
| Harmful change | 18 to 20 s | 190 |
| Three bursts ended after | 51, 64 and 62 s | |
| Draining 200 changes | over 100 s | |

The wait was the longest chain of runs in one task, not the total work.

## Each change

Unless a row says otherwise, times are single runs on one core of a shared, busy 32-core AMD EPYC VM.

| Change | Before | After |
|---|---|---|
| Resolve each distinct sequence of bad values once per service | Fleet-wide `changed-crashes` needed about 570,000 config resolutions, 85% of its first 8 s | One config per service; the gain was not timed by itself |
| `max_services: 100` in four relative scenarios; cost of a fleet-wide change | `changed-surge` 9.3 s, `changed-restart-loop` 5.3 s; `changed-crashes` not finished after 25 s even with the previous row | 0.36 s, 0.55 s, 0.89 s |
| A scored sequential test ([verdict-rule.md](verdict-rule.md)) | 9 pairs for severe harm | 3 pairs |
| Replicates on idle cores, of any worker | Severe harm: 4 full runs in a row (3 controls and the placebo) | 2 in a row; not timed by itself |
| The four together, on 128 cores without faults (0638a86) | Bursts of 51 to 64 s; drain over 100 s | 6.3 to 8.7 s, p99 6.2 s; drain 15.7 s |
| Split a run from 4 s, not 0.75 s, and only within a machine ([partition-count.md](partition-count.md)) | On 128 cores, tasks of two 0.5 s runs cost up to 14 core-seconds | 1.1 to 1.4 core-seconds |
| Steal no task merely because its control run is long; lower cost priors | Scheduler simulation, 16 by 8 cores: 84 control runs, p99 10.1 s | 59 control runs, p99 10.2 s. After a leader change the p99 rose from 6.4 to 7.6 s. |
| Prefetch the memory of upcoming steps ([model-speed.md](model-speed.md)) | | 12 to 18% less time in the longest runs, but no gain on a quiet machine |

Two probes with power loss before the last three rows had longest waits of 7.3 s (the fault came after the burst) and 10.0 s
(the leader). With all of them (fcd0053), 16 bursts with power loss had a p99 of 6.5 s and a maximum of 7.9 s.

## Replicates, not partitions

A replicate is two whole runs that exchange nothing, and its result is a short list of violations. So it gains from any idle core
at any round trip, which a partition does not. The alternative was to make replicates tasks of the scheduler. That would
have added two leader round trips and more ledger-side state per replicate, and the leader is the limit of a large cluster.
The price is that the scheduler does not see these cores as busy, and that replicates which the placebo makes needless are wasted.

## What bounding the relative faults costs

Twelve fleet-wide changes that weaken the fleet were run in the four scenarios, with and without the bound. Unbounded
`changed-crashes` did not finish in 400 s. `changed-host-loss` and `changed-restart-loop` gave the same 12 results either way.
Unbounded `changed-surge` blocked 11 of them, and bounded only 6. The guess had been that it would lose nothing.

The five were: no autoscaler, `target_cpu: 0.95`, no load shedding, and two slow provisioners. `bad-value-ramp` or `zone-loss-1`
blocks each, so the built-in set still blocks all 12, but `load_shedding: false` now fails in only one scenario. A policy that wants the
fleet-wide doubling back can add it; one run costs about 2 core-seconds.

## What remains

A burst costs about 200 core-seconds, 1.6 s of the cluster. The longest wait is the harmful change: loading the snapshot, two
runs of about 1.3 s in a row, and, if its machine or the leader fails, 1.6 s to notice that and the repeated work.
