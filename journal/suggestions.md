# Suggesting alternatives

## Problem

A failed rehearsal did not say how to pass. The target was a suggestion for 90% of the failed changes that have one, in a median of 15 s on 32 cores.

## Design

Every alternative meets the unchanged verdict rule, first in the scenario that failed last, then in seven more that failed, and then in the rest.
It stops at its first failure. Remedies are not filtered by the violation: an irrelevant one costs about one verdict, and a filter would miss some.

The bisection of values at first rehearsed every passing step in all scenarios. In one traced search on `busy`, three such rehearsals in a row took 20 of its 22 s.
It now uses only the scenarios that have failed, and rehearses its result once. Smaller stages are skipped if the change fails when it is already deployed.
Neither gain was measured by itself: runs became faster at the same time.

## Measurements

`scripts/bench-suggest FLEET SEED COUNT` draws changes of nine kinds to one service of a `busy` fleet. Each run was stopped after 130 to 160 s.
Whether a change without a suggestion has any passing alternative was not determined.

| Services, cores | Seed | Failed changes | With a suggestion | Median, maximum | Suggestions that passed when submitted |
|---|---|---|---|---|---|
| 3,000, 32 | 12 | 3 | 3 | 17.4 s, 26.6 s | 6 of 6 |
| 110, 6 on a loaded machine | 21 | 27 | 20 | 2.0 s, 9.7 s | 32 of 32 |
| The same, with finer rounding | 22 | 22 | 20 | 1.7 s, 13.2 s | 29 of 29 |

Three of the seven misses of seed 21 multiplied `call_factor`. Rounding to two digits made 1.1 the smallest factor, so the second bisection had no
value to try. A step is now never larger than the distance from the current value. The seeds differ, so the rows do not isolate that gain.
Both misses of seed 22 set `health_check: deep` with `repair.failure_threshold: 1`, where each key also fails alone.

That was also every miss of a later run with seed 22, 6 of 40. So each subset now gets its own search if nothing else passes, which gave five of the six a nearer threshold.

On `busy` with 3,000 services and 32 cores, at commit 18b5aa8, with new fleets and seeds:

| Seed | Failed changes | With a suggestion | Median, maximum | Suggestions that passed when submitted |
|---|---|---|---|---|
| 51 | 10 | 10 | 5.4 s, 36.4 s | 11 of 11 |
| 52 | 10 | 10 | 4.1 s, 13.0 s | 11 of 11 |
| 53 | 10 | 10 | 1.2 s, 12.1 s | 15 of 15 |

## The slow start at the reference size

`twin suggest` for `changes/slow-start.yaml` on `busy` took 27 s, and about 650 core-seconds. Cones for more replicates made that 21 s and 290.
A bisection ends at the boundary between passing and failing, where verdicts need all 32 pairs in successive rounds. Over half of the cost is the controls of those later replicates.

Commit 8457c6f0 ended a trial at any failure instead of waiting for the earlier scenarios, and descended linearly so that the result stayed reproducible.
It gained nothing, and was reverted: the costliest trial took 144 core-seconds instead of 138, because its own failure came last. `scan` is unchanged at 7.8 s.
