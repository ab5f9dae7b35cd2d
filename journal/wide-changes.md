# The runs of a fleet-wide change

Model version 7. This continues [cone pairs](cone-pairs.md); docs/reference/evidence.md has the rules. All labels are model-labelled.

## Problem

Two fleet-wide changes were 70 to 80% of a burst, and set its longest wait. I executed three bursts of `busy` in one process on a loaded machine, without fitting, and classified every run.
The mix is that of `scripts/bench-burst`, but its changes are other draws. Commit 680f02ca has the harness. Cells are runs; core-seconds.

| Runs | Seed 615 | 602 | 7301 | 615 now | 602 now | 7301 now |
|---|---|---|---|---|---|---|
| Full controls of first pairs | 123; 24 | 109; 21 | 111; 25 | 123; 28 | 109; 26 | 111; 26 |
| First candidates of narrow changes that spread | 105; 38 | 70; 25 | 47; 23 | 105; 43 | 70; 30 | 47; 24 |
| First candidates of the two wide changes | 100; 27 | 100; 23 | 100; 26 | 100; 29 | 100; 29 | 100; 28 |
| Controls of pairs 2 to 4, which all changes share | 143; 46 | 140; 39 | 143; 48 | 143; 49 | 140; 49 | 143; 50 |
| Wide candidates of pairs 2 to 4 | 300; 92 | 300; 85 | 300; 96 | 300; 104 | 300; 103 | 300; 102 |
| Wide pairs 5 to 12 under a fault on a fraction of all hosts | 184; 58 | 269; 74 | 244; 78 | 0 | 16; 4 | 0 |
| Wide cones that became exact: an open subject lacks spares, or has too many causes | 168; 101 | 228; 93 | 322; 143 | 0 | 0 | 0 |
| Exact because the open subjects and their callees exceed a quarter of the fleet | 120; 59 | 236; 127 | 271; 129 | 16; 4 | 0 | 8; 3 |
| Exact after cones: their harm needs a confirmation, or is not on all boundaries | 40; 11 | 8; 2 | 84; 23 | 16; 6 | 418; 227 | 246; 124 |
| Inert pushes | 45; 26 | 41; 21 | 56; 30 | 37; 20 | 84; 65 | 37; 24 |
| Later controls and exact pairs of narrow changes | 545; 155 | 37; 12 | 139; 36 | 71; 31 | 43; 16 | 147; 44 |
| **All full runs** | **1,873; 639** | **1,538; 522** | **1,817; 656** | **911; 314** | **1,280; 549** | **1,139; 426** |
| Wide cones | 771; 20 | 1,316; 43 | 688; 29 | 1,491; 42 | 2,152; 112 | 1,644; 69 |
| Narrow cones and differential runs | 9,096; 94 | 7,885; 57 | 8,251; 68 | 9,959; 113 | 7,950; 69 | 8,435; 70 |
| **Core-seconds,** with the comparisons | **776** | **647** | **781** | **490** | **760** | **588** |

The machine was busier for the last three columns: the same 300 runs took 6 to 21% longer. Even so, **seed 602 gained nothing there,** because both of its wide changes are near a margin.
One later step takes 76 core-seconds off that column: a push without faults needs three exact pairs, not 28. These fleets have no earlier pushes, and so no reference configs.

The evidence rule needs the first three rows, about 300 full runs: one exact pair for each change and scenario, of which most narrow ones are differential.

Two costs are not in that table. Fitting the stages of seed 602's two wide changes took 89 more full runs and 73 core-seconds. On a cluster of eight workers, 160 to 340 full runs repeated another worker's.
A failed scenario ends no other, because every verdict is saved, and must not depend on the order of the others.

## Are the blocked changes harmless?

No, as far as the rule defines harm. With 32 exact pairs, 0.14% more CPU on all services has a mean of 1.9 ± 0.2 margins in a zone loss. That service fails 2.9% of its requests there
without the change, so the absolute limit leaves it a margin of 0.1%. With 1.4% more, a hub that is nearly saturated fails 31 scenarios.
With 2% less, one service has 1.4 ± 0.2, because it has scaled in before the zone is lost. Two other approvals of that change, 1.4 ± 0.5 and 1.3 ± 0.3, may be chance.

## What each step gained

| Step | Before | After |
|---|---|---|
| Cones for subjects that lack spares; cones of the exposed services under a fault on a fraction of all hosts; only callees that fail more in the same pair. Measured together on seed 602's wide changes | 1,226 full runs, without about 150 shared controls | 805, with them |
| Shared boundaries for steady harm of a narrow change: a hub with a mean of 0.9 in 14 scenarios | 495 full runs; 153 core-seconds | 47; 46 |
| The same with the boundary `replicate % 3`. The load jitter nearly has that period, so one boundary got only low loads, and looked harmless. | 495 | 323 |
| A cone repeats the logged stages, and orders only the requests that can get a spare. Digests are equal. | 21 of 144 core-seconds of staged scenarios, and 8 of a burst, by their profiles | Not timed alone |
| The four worst subjects first, and three cones with the control as both boundaries instead of three exact pairs: 1.4% more CPU | 1,046 full runs; 541 core-seconds | 784; 451 |
| Exact pairs for borderline harm under faults, for [accuracy](#accuracy): the same change | 784; 451 | 984; 486 |

`scripts/bench-burst` on 32 idle cores, old and new alternately, once for each seed. Cells are core-seconds; the longest wait in seconds. No answer failed the benchmark's checks.

| Commits | Seeds | Before | After |
|---|---|---|---|
| 97b7e612 and ca527929: the first step and the cheaper cones | 615, 7301, 8802 | 1,034; 33 / 1,382; 43 / 1,061; 34 | 601; 19 / 1,106; 34 / 788; 26 |
| bef07d70 and 55828229: all steps, and the scheduler's changes of that time | 615, 9901, 9902 | 1,003; 32 / 1,021; 29 / 1,106; 38 | 627; 20 / 775; 23 / 707; 24 |

Seeds 8802, 9901 and 9902 were not tuned on. In the second row, both commits block the same number of changes: 0, 2 and 0.

## Accuracy

I tuned on 120 fleet-wide changes on eight fleets of 300 services, from seed 810000. The table counts the verdicts, of 6,000, that differ from those of exact pairs.
All rows but the third cover only the 233 verdicts that took 32 pairs or were near the margin, which are all that differed in that row.

| Variant | Milder | Stricter |
|---|---|---|
| Exact pairs with other random numbers from the third on | 15 | 16 |
| The earlier cones | 12 | 1 |
| The first step above | 19 | 6 |
| With three exact pairs before any block | 19 | 1 |
| With cones in their place if the harm arises inside | 19 | 5 |
| With the other order of boundaries | 33 | 5 |
| With the direct callees of the worst subjects, and without exact pairs for large sets of causes| 16 | 9 |
| With exact pairs for borderline harm under faults; kept | 15 | 1 |

I then drew 88 changes from seed 820000, with 4,400 verdicts. The last row above is a result of them, so they are tuned on in that respect. The rows with a star cover only the 393 verdicts near the margin.

| Variant | Milder | Stricter | Changes that lose an approval; that gain one |
|---|---|---|---|
| Other random numbers * | 14 | 15 | 2; 0 |
| The earlier cones * | 5 | 1 | 3; 0 |
| Before that last row | 16 | 19 | 7; 3 |
| Kept * | 16 | 2 | **7**; 0 |

So the cones are now **milder near the margin.** No failure became a plain pass, and all 24 failing changes still fail. The 15 lost approvals have exact means of 1.0 to 3.0.
Four of the seven changes move a startup, warm-up or drain time by under 7%. The others are 12% more CPU, another autoscaler algorithm, and a longer repair backoff.

| `twin bench accuracy`, eight fleets each | Harmful changes that pass plainly; with an approval | Those of five margins | Harmless changes that fail |
|---|---|---|---|
| 140 services, fleet-wide, seed 830000, after the first step | 0; 0 of 41 | 0 of 25 | 0 of 28 |
| The same from seed 860000, before the step for pushes without faults | 0; 2 of 23 | 0 of 13 | **1 of 40** |
| 32 services, all classes, seed 840000 | **1**; 1 of 53 | 0 of 33 | 0 of 169 |

The plain pass is a fleet-wide `retry_budget` of 2.5 margins, all of whose pairs are exact. bef07d70 passes it too. It also fails that harmless change, a shorter `platform.reimage_time`, in the same scenario.

What failed on the way:

- **A harmless change failed** on the reference fleet. Its push was worse than the inert one on all three boundaries, and in none of eight further exact pairs. Among 3,000 services, some subject is unlucky three times,
  and a cone has it for that reason. So a block needs three further pairs.
- **One subject's mean fell from 1.8 to 1.0 in 18 scenarios.** Its callee was slower at some loads, without errors, and differed materially in only one boundary. The worst subjects now bring their direct callees.
- **A mean of 4 passed.** Its causes exceeded a quarter of the fleet on the two harmful boundaries, so those pairs became exact, and the remaining cones were all harmless. A wide cone now stops growing instead.
- **An empty cone** executed as two full runs.

Cones also replaced the eight later screening pairs under a fault on a fraction of all hosts, and had the services that lose a larger share than in any exact pair. Commit 55828229 has that, in `exposure.go`.
They lacked those pairs' fault times. Two collapses, of 27 and 57 margins in 5 and 7 of 32 pairs, occurred only at such times, and their verdicts became plain passes instead of approvals.
A severe miss outweighs the saving of 184 to 269 full runs a burst, so **those pairs are exact again.** The tables of this page predate that and the next section, unless they say otherwise.

## Cones clear only what is far from the margin

With the exact screening restored, I drew 176 new fleet-wide changes on 16 fleets of 4,000 hosts and 300 services, from seed 931000. Commit ae7740ed has the harness. Exact pairs fail 821 of their 8,800 verdicts, and require an approval for 96.
Cones differed in fewer verdicts than other random numbers did, so they met their bar. **But their differences were no chance:** they lost 22 approvals and gained one, while other random numbers lost 19 and gained 31.
The lost subjects had a mean of 0.3 to 1.0 on cones, and of 1.0 to 4.1 on exact pairs. A cone lacks fault times and causes, and either lowers its mean.

The variants ran on the first nine fleets (4,932 verdicts at most), and on the two fleet-wide changes of a burst of `busy` at the reference size, seed 9341, both of which are near a margin.
In all but the first two rows, exact pairs replace cones that leave any subject open after twelve pairs.

| Cones clear a subject if | Verdicts that differ | Exact pairs | At the reference size: differ; exact pairs |
|---|---|---|---|
| Never: no cones | 0 | 40,740 | 0; 1,462 |
| Its mean is at most 1, as before | 17 | 32,329 | 2; 697 |
| Its mean is at most 0.75 | 4 | 34,231 | 1; 985 |
| Its mean is at most 0.5 | 0 | 34,791 | 1; 1,101 |
| Its mean plus one standard error is at most 1 | 3, one of them a mean of 4.1 | 34,347 | 1; 1,017 |
| Its mean plus two is, which is its reported interval; **kept** | 0 | 34,855 | 1; 1,093 |

The kept row needs no new constant, and unlike a limit of 0.5 it sends one large score to exact pairs. The reference size's remaining difference is an approval with an exact mean of 1.09.
Exact pairs for every subject that lacks harm on some boundary removed that one too, for 1,305 exact pairs. Cones that only confirm failures had 98% of the exact pairs of no cones.
The kept rule made three earlier ones unnecessary, and no verdict changed without them: the direct callees of the worst subjects, clearing cones after the twelfth pair, and a confirmation only among more than eight open subjects.

| All 8,800 verdicts | Milder | Stricter | Changes that lose their approval, of 18 | Exact pairs; cones | Core-seconds |
|---|---|---|---|---|---|
| Exact pairs | | | | 72,903; 0 | 2,600 |
| Other random numbers from the third pair on | 24 | 43 | 5 | 72,531; 0 | 2,636 |
| Before | 24, of which one failure became a plain pass | 3 | 3 | 57,782; 18,289 | 2,246 |
| Kept | 0 | 1 | 0 | 62,452; 13,676 | 2,423 |

The last seven fleets took no part in the choice. Of their 3,850 verdicts, 26 differ with other random numbers, 10 differed before, and one does now: an approval that became a failure.
On a burst that took no part either, seed 27182, the two fleet-wide changes have 973 exact pairs instead of 813, and 1,580 without cones. All three give the same 100 verdicts.

## Rejected

| Option | Reason |
|---|---|
| Two exact pairs, and cones of every subject that scores 0.2 in one | From the stored scores: it loses 17 of 57 approvals and 2 of 828 failures, and 2 of 51 blocked changes pass. It would save about 80 core-seconds, if narrow changes had only two boundaries too. |
| One exact pair | It loses 21 and 3, and 3 changes pass. |
| Keeping the random numbers coupled | Not tried. The accidents are services that get no spare: a returned machine goes to the first request after it, so any shift of a retry changes the winner. A queue for spares would be another model. |
| After a restart, cones on the eight new boundaries instead of 20 exact pairs | Not built. Its decision rests on 8 new fault times instead of 28. With a mean of 0.5 and a deviation of 2, I compute 29% approvals instead of 14%. |
| Replicates of a local fault as cones on the run without faults | Not built. About 12 scenarios have such faults, and their runs are the cheapest, so I estimate 20 core-seconds. Harm through the spares would rest on one pair. |
| Ending a run once it has rejoined another | Not built. No run on `busy` does so exactly, because the spares differ for good. |

## What stands in the way

The target of 280 core-seconds is **missed** by a factor of 2.2 to 2.8. A fleet-wide change that is far from every margin now has 205 full runs of its own, where the least is 50.

| Part of the burst of seed 615 on the cluster | Core-seconds |
|---|---|
| First pairs and prewarmed controls | About 135 |
| Later full runs of candidates and inert pushes. 300 of their 409 are pairs 2 to 4 of the wide changes, which find 17 of 57 approvals that the first two lack. | 187 |
| Later full controls; repeats of them on other workers | 67; 21 |
| Cones | 93 |
| Outside runs | 55 |

A full run takes 0.4 s there, so 280 core-seconds are 700 runs without any cone or overhead. Four exact pairs for two wide changes, their controls and the narrow first pairs are already 770.
Harm near a margin under a fault adds 56 full runs to a scenario, or 20 to 65 core-seconds, and two to five rounds. Three fault times cannot decide it: without those runs, 19 verdicts of 4,400 were too strict.
Anything further needs a cheaper [step](step-roofline.md), or less evidence. A cone's profile is flat too: 20% to 50% is the traffic formulas, and no overhead exceeds 12%.

## Changed tests

With the exact screening, the test of its count expects no cone, and that of a later choice of hosts expects the first violation in replicates 4 to 11 instead of in a cone. The golden digests of two verdicts of the incident `slow-start` changed with their cones; their results did not.

With the interval for wide cones:

| Test | Now |
|---|---|
| TestAWideConeHasTheCalleesOfASubjectWithRepeatedErrors | Deleted with that rule. Its harm, a mean that cones understate, is the case "harm that the shared boundaries understate", which fails on the old code. |
| "an accident in the stress pair" | Its score of 9 needs twelve exact pairs, and is "a large accident". A score of 3 needs four. Both pass. |
| "a wide change" in TestConesGiveTheResultOfExactPairsOnAnyExecutor | Its factor is 1.22, because 1.17 has no cones. TestAWideChangeNearItsMarginHasTheVerdictOfExactPairs has 1.17, and requires the whole verdict of exact pairs. |
| TestAWideChangeWithHarmAtOnlyTheUnsharedFaultTimesIsBlocked | Unchanged, and still an expected failure, under rare-harm-passes. The same series with a score of 5 is blocked. |
