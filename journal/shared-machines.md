# Shared machines

## Problem

Real fleets run about twelve instances on a machine, under a node autoscaler, and twin could show neither. The risk was cost: a differential run is cheap only
while a narrow change leaves the other services' replies alone. A standalone prototype (28,000 services, 470,000 instances, no calls) compared placements
by the count of 160 narrow runs in which no other service's grants or evictions differed:

| Placement | Runs that reach no other service | Runs that reach over 15% |
|---|---|---|
| Least allocated, as kube-scheduler | 0 | 160 |
| Best fit | 2 | 44 |
| A pool with exact charges and hashed machines | 0 | 39 |
| That with batched removals only; with waves only; with rounded charges only | 0; 0; 113 | 38; 0; 14 |
| All three | 126 | 0 |

Under faults its instances waited 14 to 72% longer than with the worse exact placement. docs/reference/machines.md has the rules that were built.

## Where the model departs from the prototype

| Prototype | Model | Reason |
|---|---|---|
| A pool for each zone and machine size | One for each zone, with mixed sizes; launches have the median size | A service would need a rule to choose among sizes, and no input states one. Dedicated node pools are therefore invisible. |
| A slot's charge depends on its index | It depends on the count of the service's instances in the pool | Slots alternate between zones. With 6 zones and 12 instances a machine, one pool would get all of a service's charges. An eviction and its new request now cancel too. |
| Each machine lists its instances | One word for each slot, scanned in the ticks that have a notice | Drains start in waves and batches, so few ticks do. The saved state is 4 bytes an instance instead of 16. |
| A waiting instance draws one of the latest arrival | The same by jump consistent hashing | With a remainder, one more launched machine would move every instance of that arrival. |
| Removals in a hashed order | The fewest recorded instances first, then hashed | With the hash alone, an idle recorded machine stayed while a full one drained, and the consolidation example only needed an approval: one service was hit in 10 of 32 replicates. Current counts would let one instance reorder the removals. |
| Every drain is forced after 15 minutes | A removal is cancelled after 10; repair and maintenance are forced at `platform.drain_timeout` | As the upstream documents describe |
| Waves of 10 minutes | 5 minutes | A machine loses at most one wave. A length that followed the reimage time was not tried. |
| | `platform.provision_rate` limits machines, not instances | Instances start in parallel. A shared queue of them would spread each extra request, as the push queue does. |

A pool accepts any sequence of requests, because a request implies the release of its slot. Speculative steps, passes and scoped runs therefore need no special case.

## Spread

`TestMostNarrowRunsReachNoServiceThroughAPool` generates a `busy` fleet and multiplies one random service's `cpu_cost` by 1.01, 1.05 or 1.2, or its `startup_time` by 1.5.
A service is reached if a pool's replies to it differ before its own requests do, so the calls' effects on the pools count. These are the runs that reach none:

| Machines; instances | No fault | A tenth of the machines lost | Surge of 1.5 | Maintenance | All | Most services reached |
|---|---|---|---|---|---|---|
| 3,400; 39,950 | 25 of 25 | 23 | 16 | 18 | 82% | 828 of 2,380 |
| 40,000; 470,000 | 8 of 8 | 6 | 5 | 5 | 75% | 6,345 of 28,000 |

The target is 75%. The large size meets it without any margin, on only 32 runs. Its flags are `-spread-machines 40000 -spread-changes 8`.
In that test the pools took 7% of the CPU time, or 0.6 s of a run, a quarter of it in the scans for notices.

A local rehearsal of `safe.yaml` on the `busy` reference fleet, controls included, took 86 core-seconds on 3,400 machines and 62 without. These are single runs at a load average above 100.

## Against kube-scheduler and Karpenter

One run of Kubernetes 1.34.3, Karpenter 1.14.1 with its KWOK provider, and KWOK 0.8.0 with its fast stages, in a network namespace with only loopback. The NodePool had one zone and one type,
with 15.9 allocatable cores. Twelve Deployments of 24 pods requested 0.5, 1 and 1.5 cores in turn, which filled 19 nodes. With `nodeRegistrationDelay: 60s`, all were scaled to 36 pods,
and back to 24 once none was pending. Then `consolidateAfter` went from `Never` to `0s`, under the default budget of 10%. The pods and nodes were listed every second.
`TestPoolFollowsKarpenter` is the model's side, with `platform.launch_time: 60s` and `node_autoscaler.min_utilization: 1`. Nothing was tuned afterwards.

| Measure | Real | Model | Error |
|---|---|---|---|
| Instances that waited | 133 | 132 | -1% |
| Pending instance-seconds | 8,306 | 7,910 | -5% |
| Machines at the peak; at the end | 28; 19 | 28; 19 | None |
| Steps of the consolidation | 25, 22, 19 | 25, 22, 19 | None |
| Time from its first step to its last | 51 s | 20 minutes | The model removes a batch every ten minutes. |
| Its evictions | 44 | 0 at first; 44 with the rule below | None now |

The model's first scale-down removed the latest instances, which emptied the latest machines. The real one left a third of the surge's count on the nodes that Karpenter removed.
The cause is the ReplicaSet's order: among ready pods it first deletes those with the most siblings on their node, counted once before any deletion.

| Option | Outcome |
|---|---|
| The service chooses, from the machines of its instances | Not built. A grant would name a machine, so every difference in a pool would change replies. |
| The service ends its latest slots, and the platform exchanges their machines with those that a ReplicaSet would free (**chosen**) | No reply and no charge changes, until a machine drains. The first execution gave 44 evictions; the rule has no constant to tune. |

That the counts are equal is partly luck: it is one real run, and the test allows 10%. At both sizes, the table of the spread is the same with the rule and without.
The model still understates how closely the evictions follow each other, because removals come in batches.

## Other decisions

- **A blocked drain counts as `churn`.** Its harm is that maintenance stops, which no request shows. A check of its own would read better, but adds a subject to every service of every
  fleet. The line of the estimate still says "restarts and reimages".
- **No 51st scenario.** `aged-hosts` and `slow-provisioning-surge` have a `maintenance` fault, which a fleet without machines omits. With the first alone, all 50 passed the change of
  `surge-during-reimage`. Runs without machines keep their digests; with the earlier scenario file, the golden verdicts did too.
- **The first fix of the consolidation example was wrong.** A budget of 0 for the single replicas prevents their eviction, but blocks maintenance and failed five built-in scenarios. The fix is a second replica.
- **Format 4 only with machines,** so that other snapshots keep their IDs.
- **The Kubernetes import needs `--machines`.** One pool for each zone would give a workload the room of nodes that it cannot use, and nothing shows a node autoscaler's limits.
- **`twin controller check` at first failed every controller of the released SDK,** which answers the inputs of an unknown role with an empty batch. That role is now skipped unless it is named.

## Not built

- A pass executes the whole platform once its service makes another request, even one without a charge. Answering those from the log would save up to 0.6 s a pass at the large size.
- Launches that fail by chance, a machine's lifetime, a check of machine-hours, and a change of a service's request.
- `twin review` does not turn a PodDisruptionBudget or a NodePool into these keys, and `twin scan` has no probe for machines.
- A scale-down that compares instances across pools. The comparison above lacks faults, drains under budgets, and a pool with rounded charges.
