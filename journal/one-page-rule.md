# A rule on one page

Model version 7. [Reference configs](reference-configs.md) has its part on small steps. All labels are model-labelled.

## Problem

The rule of version 6 had grown by patches to 5,300 lines: points, breadth, chaos and ten exemptions. No operator could follow it. A subject's threshold depended on the other subjects, and an exemption
passed seven margins of harm on seed 417306. "a + b" below means a wrong results and b approvals that the test causes.

## The prototype

It judged each subject by its mean and an interval, after 2, 5, 13 and 33 pairs. One of those had the highest load, and served only the screening. Distant services had three times the margin under a fault, and
cost was a note. It was tuned on 16 fleets, and measured on seeds 91016 to 91031:

| Rule | Harmful pass, of 122 | Harmless fail, of 355 | Common sense fail, of 256 | Pairs |
|---|---|---|---|---|
| Version 6 | 0 | 0 + 1 | 7 + 8 | 291 |
| The prototype | 0 | 0 | 10 + 11 | 152 |
| With looks at 8 and 32 | 0 | 0 + 1 | 10 + 11 | 198 |
| That, replayed without fixes and baselines; the rows below differ from this one | 0 | 0 | 20 + 2 | 142 |
| One screening pair | 0 | 0 | 19 + 3 | 81 |
| Always 32 pairs | 1 | 0 + 1 | 20 + 3 | 1,558 |
| An e-value with Bonferroni's correction | 1 + 25 | 0 | 7 + 15 | 143 |
| The control's standard deviation added to the margin | 2 | 0 | 14 + 2 | 140 |
| Entry services only | 20 + 1 | 0 | 13 + 2 | 133 |
| No churn or oscillation | 13 | 0 | 18 + 2 | 128 |
| No absolute limits | 1 + 1 | 0 | 20 + 2 | 142 |
| No inert push | 0 | 19 | 29 + 2 | 142 |

On 32 fleets from seed 70000 it passed 3 of 383 harmful changes, failed 1 of 1,092 harmless ones and 21 of 960 common-sense ones, and took 144 pairs. It also passed a rare collapse of 39 margins and any cost,
and failed added hosts whose caller restarts.

## Accuracy: what each step gains

I stored every pair and label, and replayed variants on 40 fleets from seed 71000. The first row restores those three protections, and makes the pair with the highest load an ordinary sample.
Each other row differs from it in one respect.

| Variant | Harmful pass, of 448 | Harmless fail, of 1,364 | Common sense fail, of about 1,195 that the oracle does not call harmful | Pairs | Kept |
|---|---|---|---|---|---|
| None: distant harm up to three margins needs an approval | 0 + 9 | 1 + 5 | 13 + 102 | 287 | |
| The highest load only in the screening | 1 + 7 | 0 + 9 | 12 + 102 | 285, and 20 more runs | No |
| No pair with the highest load | 1 + 7 | 0 + 9 | 12 + 101 | 282 | No |
| Three times the margin for distant services | 1 + 8 | 1 + 5 | 13 + 79 | 282 | No: it passes 2.9 margins |
| Distant services like all others | 0 + 7 | 1 + 5 | 14 + 101 | 287 | Yes: one rule fewer |
| The last look fails on m − 2s > 1, not on m > 1 and m − 3s > 0 | 0 + 11 | 0 + 6 | 8 + 107 | 287 | Yes |
| It fails only on m − 3s > 1 | 0 + 12 | 0 + 6 | 5 + 110 | 287 | No: the collapse of 39 margins would pass with an approval |
| Added hosts excuse nothing | 0 + 4 | 1 + 5 | 21 + 86 | 285 | No |
| An approval only if m − 2s > 0 | 0 + 9 | 1 + 3 | 13 + 100 | 287 | No |
| Four screening pairs under a fault on a fraction | 0 + 9 | 1 + 3 | 11 + 102 | 169 | No |
| Two | 0 + 9 | 1 + 3 | 11 + 99 | 142 | No |

So the twelve pairs double the cost, caught nothing here, and are why the target of 150 is missed. They stay for the collapse of 39 margins, which only they find. They are the first candidates for cheaper, partial pairs.

Three approvals of the first row were harm of 8 to 19 margins from added hosts, so those now excuse only a mean below 5, or a caller's restart. Further cases each changed one thing:

| Case | Change |
|---|---|
| Four scores of 0.93 cleared a true mean of 1.2 | The standard error has a lower limit. |
| A timeout failed every call for delays in a band that the first four pairs lacked | Twelve pairs for a shorter timeout under a `slowdown` |
| The scores −3, −2, 16, 9 passed the screening | An improvement continues it too. With the two rows above, that adds 17 pairs. |
| Synthetic noise on 3,000 and 30,000 services failed 9 of 100 tests | k triples for each tenfold at four pairs, whose error has three degrees of freedom. One of 50 races for spares still fails, with four scores above 15 in a row; the test has the first 20, as before. |
| A mean of 5.7 needed only an approval among 3,000 services | A mean of 5 fails after 32 pairs. |
| On seed 551207, the scores 0, 0.76, 0 and 0.84 cleared harm of 5.9 margins | Four pairs clear a subject only with m + 3s. That adds 2 pairs to a harmless change and 17 to a common-sense one, and alters no result from seed 520000. The burst, the reference size and the testbed were measured before it. |
| A callee that collapses under restored traffic was worse in 25 of 32 pairs and far better in the others | Most pairs keep a subject open after 12, and three quarters fail it after 32. Added hosts excuse only brief errors. |

Two later corrections:

- Ending after two pairs without any difference passed the series 0, 0, 0, 20. Every pass now has four pairs.
- Under a fault, a higher `autoscaler.max_hosts` requested any number of hosts, so a loop that a restart starts was a plain pass. It now requests what the recorded load times the faults' factors needs
  (TestAHigherSizeLimitDoesNotRequestTheHostsOfALoopThatAFaultStarts).

## Why the prototype's burst cost a fifth more

I executed the burst of seed 31 in one process, and summed the CPU time of the distinct runs by replicate.

| Rule | Core-seconds | First pair | Highest load | Other pairs to the fourth | To the twelfth | Later |
|---|---|---|---|---|---|---|
| Version 6; its retest is in the column of the highest load | 1,839 | 246 | 48 | 756 | 616 | 174 |
| The prototype | 2,213 | 243 | 457 | 713 | 296 | 504 |
| The highest load as one of the four pairs; twelve screening pairs, unless four fail | 2,294 | 243 | 467 | 502 | 453 | 630 |
| That, and two scores of 100 fail | 1,988 | 243 | 467 | 196 | 453 | 630 |
| Instead, m + s ≤ 1 clears after 12 pairs | 2,140 | 243 | 467 | 502 | 453 | 475 |
| Instead, a single violation clears after 12 pairs | 2,225 | 243 | 467 | 502 | 453 | 560 |
| Instead, m ≤ 1 clears after 12 pairs | 1,911 | 243 | 467 | 502 | 453 | 247 |
| Version 7 | 1,671 | 243 | 467 | 214 | 501 | 247 |

I had expected the wider interval to be the cause. It is not: clearing does not depend on k. The pair with the highest load was a fifth pair in every scenario, and costs twice as much as another, above all for narrow changes.
And among thousands of subjects one always had an upper bound above 1, so fleet-wide changes went to 32 pairs in 42 of 100 scenarios.
The two kept shortcuts changed no harmful or failed result on 24 fleets from seed 70000. With a threshold of 30 instead of 100, one unclear change failed.

On a cluster, `scripts/bench-burst ./twin 31` fell by 17%; [earlier-figures.md](earlier-figures.md#cost-of-model-version-6) has the runs. The harmful changes gain. A change to one service costs nearly twice as much, and its median wait rose from 12 to 21 s.

## Agreement with the testbed

It fell from 544 to 538 of 596 verdicts, while the costly changes that pass fell from 17 to 11. The four new false blocks of the set `final` have one cause. Their first pair shows no difference, so version 6 stopped there.
The pair with the highest load shows harm, and 32 pairs then have means of 3 to 5 margins. The real runs had only the recorded load. Its two new false passes have means of 0.7 and 1.06.

I tried an approval instead of a failure if the first pair shows no difference. That restores the sum of `final`, `retest` and `held-out`, from 373 to the former 381, because the testbed counts an approval as a pass.
But a service that a change takes to 95% utilization then no longer fails, which TestACandidateJustShortOfSaturationGetsFurtherPairs requires. A missed collapse is worse than a block near a tipping point, so I dropped it.

## The final measurement

docs/internals/accuracy.md has the counts, from 92d096df; the last reference-size fleet and `--thorough` ran after 941dac54. The groups `rule`, `verdicts` and `incidents` pass all 58 cases with `SEED=94713`.

- The benchmark does not report exact pairs. I counted them with a build that subtracts `cone_pairs`.
- The one harmless change that fails is a fleet-wide `repair.failure_threshold`; the oracle's worst mean is 1.7 ± 2.6. The thorough run has another, `max_backends: 6`, which fails `unlisted_hosts` by design.
- The one blocked common-sense change that the oracle calls harmless raises an overloaded service to 136 replicas. Exact pairs fail it too, also with other random numbers. I did not find why the oracle sees no harm.
- The change that passes as ten steps multiplies every `max_retries` by 0.355. The benchmark does not record whether a step needed an approval, and I did not trace it.
- At the reference size, chance approvals are the open problem: 3 of 9 passes of harmless or common-sense fleet-wide changes. An approval needs only a mean above 1 after 32 pairs, which does not depend on the number of subjects.
  Requiring more would turn rare collapses into plain passes, so the rule stays (chance-requires-approval).

## Replaced tests

| Test | Now |
|---|---|
| The nine of `sequential_test.go` | The same series and noise on the new test. Those of the points and the logarithm are gone. The race for spares is symmetric for each service, because half of the old one's had a true mean of 1.5. Three accidents in 32 pairs pass even if one is the first pair. |
| Its noise | Weaker: it never fails, but nearly always needs an approval (chance-requires-approval). |
| Five that expected a failure or a plain pass for cost alone | They expect an approval that names `cost`. |
| TestStartupTimesOfOpaqueKeysAddUp | Its control expects no plain pass, where a mean of 1.09 failed. |
| TestProbableHarmFailsWhereNobodyCanApproveIt | Another change, because the old one is now a plain pass |
| Four of notes and pair counts | The new note, reason or count |
| TestLoadJitterCoversItsRangeEvenly | Replicates 2 to 9, and the highest load apart |
