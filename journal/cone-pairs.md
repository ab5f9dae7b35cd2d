# Cone pairs

Model version 7. docs/reference/evidence.md has the rules, and [wide changes](wide-changes.md) the later ones, which replace several choices below. CPU times are from one process on a loaded machine, where a full run took 0.35 to 0.5 s, unless they name the burst.

## Problem

Nearly all of a burst's cost was whole-fleet runs of replicates. A differential run is exact, but on a busy fleet any difference in a hub spreads through the spares to all services.

## What each step gained

The changes are those of `scripts/bench-burst` with seed 31.

| Step | Before | After |
|---|---|---|
| Cones for replicates 1 and later of three hub changes, without the shared controls | Full runs | 9 core-seconds |
| The same for eleven changes of one service | Differential runs on a control for each replicate | 18 core-seconds, on 4 boundaries for each scenario |
| A fixed cone confirms severe harm, and an outage gets no exact pair beside steady-state | 150 core-seconds for four harmful changes, of which 103 were the exact first pairs of 120 overloaded services | 22, without the shared controls |
| Cones of the open subjects of a fleet-wide change | 9 to 10 core-seconds for a scenario with 32 pairs, with stored controls | 3.5 to 5.3, with its controls |
| Cones for its fifth to twelfth pair under a fault on a fraction of named services | 16 full runs in each of 7 scenarios | Cones of 1 to 600 services |

## Options

| Question | Choice | Rejected |
|---|---|---|
| Where a cone is described | In the pair's `RunSpec`, so its key, its transport and its placement needed no new field | A second request type |
| The log of a boundary on a divided fleet | Messages in the shards' records, which survive migration and checkpoints | Exact pairs there: division depends on a worker's memory, and a verdict must not |
| When a harmful cone stops growing | Never. The rule first tries a cone that does not grow, and discards it unless it fails. | The prototype's stop at a raw score of 16: an `accept` or a fix could then pass with victims that no pair had |
| Causes of a wide change's subject | Material differences in the boundary, and callees whose errors differ in any earlier pair | The boundary alone. A callee that is overloaded only at a high load differs in no boundary, so 15 of 40 verdicts of two fleet-wide changes were milder than with exact pairs. A mean of 1.64 became 0.98; now it is 1.65. |
| A wide subject that lacks spares | Exact pairs | Cones gave a mean of 0.6 for one of 2.0, because the competitors were those of three boundaries |
| Boundaries of a narrow change's open subjects | The control of each replicate | Three shared ones repeat an accident of one fault time in a third of the pairs. On 208 changes that added two approvals. |
| Those of a wide change | Three shared ones. Exact pairs decide if the harm is not on all three. | Without that test, the scores 0, 7.8 and 0.4 repeated ten times, and 1% less CPU needed an approval. Exact pairs clear it after 12. |
| Wide cones in small fleets | None below 100 services | On 32 services, all cones together saved 6% of the CPU time, and a borderline failure became an approval |
| Replicates of a fleet-wide change as differential runs on its own run without faults | No | On a busy fleet, 45 of 50 scenarios' faults spread |

A wrong guess: hub cones first grew to 700 services, and I blamed the margins. The cause was an unsigned subtraction of ticks, which made every difference look like one at the end of the run.

## Accuracy

The harness of these comparisons is not part of the product. Commit 45fae4f7 has it, as `cmd/conebench`.

docs/internals/accuracy.md compares 1,008 changes with exact pairs. A run of the earlier rule with exact pairs, on 32 fleets from seed 520000, passed 0 of 367 harmful changes plainly and 3 with an approval,
failed 0 of 1,077 harmless ones and 18 of 960 common-sense ones, and required an approval of 78 of the latter.

I gave 188 narrow changes from seed 720000 at least 32 pairs in every scenario with a fault. Of 6,543 verdicts one changed, from a pass to an approval with a mean of 1.06, and no change's result did.
I did not run twelve pairs, which are a part of those. A cone of one service takes about 5 ms at the reference size, so I estimate that 12 pairs would double the cost of such a change. The rule keeps four.
The sample is too small to exclude one severe miss in a hundred harmful changes.

## Replaced tests

| Test | Now |
|---|---|
| TestAVerdictReadsOnlyTheServicesOfARequestsSubjects | `PairRequest.Subjects` is gone. TestConesGiveTheResultOfExactPairsOnAnyExecutor and TestAConeOfTheTargetsFindsTheHarmOfAnExactPair compare real cones with exact pairs. |
| TestFleetLargerThanAWorkerIsDividedAndGivesTheSameVerdict | Cones execute on one worker. It expects every other event on three, by an exact count: the cones' events are those of the reference executor. For a time it accepted any split above one half. |
