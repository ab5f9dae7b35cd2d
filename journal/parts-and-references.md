# Parts and whole-fleet references

Testers hid harm in two ways under model version 7: beside a harmless edit, and in steps through a middle tier. A metamorphic search confirmed it. Of 191 harmful changes with a version added, 54 passed.

## The rules of model version 8

1. A change must also pass under the faults that each part would get alone. The part alone runs first, and only if it is no plain pass does the whole change meet those faults. So an edit that really ends a harm still counts.
2. The references restore the whole fleet and its controllers. They then do not depend on the change, and all changes share their runs.
3. Added load counts like a higher `cpu_cost` of each callee, at any depth.
4. Only what a host gets counts: not the grouping of edits, an unused envelope, or the hosts of a return.

Two further sets of faults use the mechanism of parts: those of the sum of earlier steps, and the surge of omitted entry points.
A verdict that a part decides has that part's number, digests and chains, so `twin explain` and `twin replay` execute the faults that showed the harm.

## Cost

CPU seconds of 50 scenarios, on `busy` with 4,000 hosts, 300 services and 3,000 calls, seed 813801. Each is one run on an overloaded machine. The second and third columns have equal pairs in all rows but that of the images, so they show the noise.
The counts of exact pairs, in brackets, are deterministic.

| Changes | Version 7 | Eight single parts of an edit | Up to 64; **kept** |
|---|---|---|---|
| 20 of one service | 33.8 (1,846) | 45.8 (2,010) | 39.6 (2,010) |
| 50 images in one change | 75.6 (1,231) | 98.1 (2,009) | 137.8 (3,150) |
| 50 different edits in one change | 7.0 (57) | 26.2 (704) | 21.6 (704) |
| 2 fleet-wide | 25.2 (684) | 31.5 (1,043) | 30.6 (1,043) |

A fitted release of 50 images, on a calm fleet of 1,500 hosts, passes with the same envelope and without an approval under both versions. It takes 43 s instead of 18.
Bundles at the reference size, and the latency of parts in a cluster, are not measured.

## Options

| Option | Result |
|---|---|
| At most 32 parts | A release of 50 services with their own values needed an approval. The limit is 256, of which 16 run at once. |
| Eight single parts of each edit | A harmful edit passed once it also went to 29 other services. An edit of up to 64 is now split in full. |
| References of only the transitive callers and callees | 36.2 s for four changes after 114 pushes, against 16.7 s for the whole fleet and 32.1 s under version 7 |
| Charging a service's inherited harm, from two margins, only to changes of its neighbors | No count of the next table changed, so I removed it. |

## References after 1,000 pushes

The risk was that a harmless change is charged with everybody's earlier pushes. On fleets of 800 hosts and 100 services, I rehearsed random and common-sense changes of one service, 40 on each snapshot,
and pushed all that passed, with or without an approval. Then 150 common-sense changes ran on that config: with the references, and with the pushes as the baseline. The runs lack the reference of the latest fix.

| Seed; pushes | Failures; approvals with references | Without them | Before any push |
|---|---|---|---|
| 813500; 988 | 10; 28 | 10; 28 | 0; 14 |
| 813500; 1,022 | 2; 36 | 1; 37 | 0; 14 |
| 813502; 1,020 | 2; 30 | 2; 29 | 0; 0 |

The references add one failure in 450 rehearsals, and no approval in sum. My wrong guess was that they caused the ten failures.
Every failing change adds hosts, to a fleet in which the earlier pushes have used up spares and altered limits. That also accounts for the rise against the fresh fleet. [A later measurement](old-cluster.md#harmless-changes) corrects this one.

## Cones

Cones of a wide change now only confirm a failure. Exact pairs also replace narrow cones that clear a subject whose interval ends above 1.
That is the rise of exact pairs in the first and last row of the costs: 9% for narrow changes and 52% for fleet-wide ones, whose sampled parts are included.
Narrow cones still clear a subject whose whole interval is below 1, and the three cones of the screening still clear most subjects. Exact pairs for those would need the control of every replicate,
which [took a fifth of a burst](wide-changes.md).

## The search

`go test ./internal/rehearsal/verdict -run StaysBlocked -metamorphic.first-seed 1000 -metamorphic.seeds 200` adds edits, versions, returns and further targets to harmful changes.
198 seeds are clean. 1011 and 1050 showed, before its fix, [other-version-clears-one-host-crash](bugs/other-version-clears-one-host-crash.md).
The relations of steps, regrouped edits and engines are clean on the same 200 seeds. For steps, 53 of them have no clearly harmful factor, and are skipped. The search has no controller upgrades.
