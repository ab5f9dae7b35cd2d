# A trace of the pools

## Problem

At the large size, 55,500 cones of at most four services took a median of 69 ms, and 5,760 of a cluster's 54,200 core-seconds. Without shared machines, such a cone takes 2 to 4 ms at a tenth of that size.
A profile at a quarter of the large size had 87% of their time in the platform. It placed the instances of all other services again, up to 350,000 times in a run, because they compete with the cone for capacity.

## Options

| Option | Outcome |
|---|---|
| Cheaper requests: bit sets instead of scans of the machines, a counting sort, prefetching and reused memory | Kept. It was not enough: a request still has several hashes and cache misses. |
| Give a cone the logged replies without a test | Not built. Verdicts would change, and a cone would no longer compete for capacity. |
| Take the pools' history as given, and prove that the cone's instances alter nothing | Not built. Each rule of the pools would need a second form for that proof. |
| Replay only the decisions for other services' instances, and verify what each has read | **Chosen.** Machines, drains and the node autoscaler execute as before. |
| Continue without the trace from the tick of a difference | Not built. The trace would need every slot and exchange. About 40% of such a run precedes its difference, so it would save an estimated 15%. |

Before building it, I counted the cones of one service in which every other instance got the machine that it has in the boundary. These are 30 services each, at a quarter of the large size:

| Scenario | With other random numbers | With 2% more CPU |
|---|---|---|
| `steady-state`, `hub-slowdown` | 30, 30 | 30, 30 |
| `zone-loss-1` | 20 | 28 |
| `aged-hosts` | 21 | 25 |
| `surge-spike` | 13 | 26 |

A decision reads which machines are ready or have just arrived, whether the pool has a queue or is degraded, and whether a charge fits. A replay compares each with its own pools, and at the first
difference the platform starts again without the trace. So a wrong trace costs time, and cannot alter a result. Services with a protecting disruption budget are not traced, because removals read their placements.

## Each change by itself

Milliseconds of a cone of one service, as the mean over 30 services, which includes the two cones before the trace and its recording. The binaries ran at the same time on four cores of the loaded machine,
three times, on `busy` with seed 23, which was not tuned on. All digests were equal.

| 235,000 instances on 20,000 machines | c3091265 | Cheaper requests | And the trace |
|---|---|---|---|
| `steady-state` | 16, 15, 19 | 10, 14, 12 | 7.4, 5.0, 4.5 |
| `zone-loss-1` | 45, 63, 72 | 33, 42, 40 | 30, 26, 20 |
| `aged-hosts` | 144, 194, 203 | 129, 114, 116 | 71, 93, 71 |

| 12,000 instances on 1,000 machines | | | |
|---|---|---|---|
| `zone-loss-1` | 5.1, 3.6, 4.6 | 3.9, 4.4, 4.6 | 4.5, 3.9, 4.3 |
| `aged-hosts` | 8.8, 8.9, 9.7 | 8.4, 8.5, 8.8 | 9.5, 7.5, 8.2 |

The small fleet gains nothing measurable. With only six changes on a snapshot at a quarter of the large size, most boundaries have few cones, and the small cones together fell from 12.2 to 8.4 core-seconds, once.

## Costs

A boundary's third cone records the trace, which takes as long as one cone without it. A log of a fleet with machines is charged 40 more bytes for each request, also while it has no trace, so a worker's cache holds fewer logs.
A divided fleet has no traces.

## What stands in the way

Over half of the remaining time is in the cones that end their replay. The passes of a differential run do not use the trace, because they need the replies to all services.

## Planted defects

The first searches missed three planted defects. `TestATraceOfSmallMachinesChangesNoScopedRun` has one or two instances on a machine, so the scope decides more.

| Omitted | Outcome |
|---|---|
| The flag of an arrival | Detected by 7 of the 200 default seeds |
| The decision for a queue's first instance | Detected by 2 |
| The end of a replay that has no operation for that instance | Detected by 4 |
| Its service and its pool | Detected by 2 of 20,000, of which one is pinned |
| Only its service | Redundant: every change to a queue's replayed instances was replayed, so the first one of a pool is that of the trace. |
| Only its pool | Not detected by 90,000 seeds, and not shown to be redundant. One service would have to be first in two queues. |
| Operations that are left at the end of a tick | Redundant: the last `replayRequests` takes every operation, and one that is no request's step ends the replay. None was left in 20,000 seeds. |
