# rare-harm-passes (open)

- Found by a developer, with `twin bench accuracy --seed 30000 --fleets 32 --random 50 --harmless 30`.
- Got: 10 of 349 harmful changes pass, 3 of them with five margins or more.
- Causes, from 32 replicates of each:

  | Changes | Cause |
  |---|---|
  | The 3 severe ones | The first pair scores 0, and a quarter to two thirds of the others score 3 to 67 |
  | 2, which lower the CPU cost of all services | Improvements in two of the first four pairs cancel the points of a mean of 2.5 |
  | 1 | The mean is 1.0 |
  | 2 | The rule's mean is 0.7; the oracle lacks the wider margin in an outage |
  | 2 | The rule's mean is 0 or 0.7, probably after exemptions that the oracle computes differently |

- Fix: A scenario in which anything differs, or a changed service has errors, takes its suspects from four pairs. A high mean without the points stays open, and ends in an approval.
  The suspects at 0.05 and the clearing by the pairs without faults are gone.
- Failed attempt: Failing every suspect with enough points and a mean above 1 after 32 pairs blocked 25 of 960 common-sense changes, not 8.
- Seed 40000 then had one severe miss: the first pair's fault selected none of a small service's hosts. A fault on random hosts of a changed service now also leads to four pairs, as do restarts and a utilization of 80%.
- On new seeds, with the same labels for the rules before and after, the count of passes did not fall:

  | Seed | Harmful changes that pass | Without an approval | Severe, without an approval | Common sense: blocked; approvals |
  |---|---|---|---|---|
  | 40000, before the wider screening | 5, then 5, of 372 | 3, then 3 | 1, then 1 | 13, then 13; 12, then 16 |
  | 50000 | 10, then 10, of 365 | 9, then 6 | 1 of 141 margins, then 0 | 12, then 11; 22, then 39 |

- A shorter `request_timeout` had no effect until a replicate's delay reached it. Under a `slowdown` it now leads to four pairs (TestHarmOfWhichTheFirstPairShowsNoSignIsBlocked). See also near-saturation-gets-one-pair.
- Failed attempt: Four pairs in every scenario blocked no further change on 19 fleets of seed 50000, for 28% more pairs.
- Seed 60000 had one severe miss, of 39 margins: a hang of 48% of all hosts collapses a one-host service in 7 of 32 replicates, and in none of the first four.
  A fault on a fraction of a changed service's hosts now leads to twelve screening pairs. A score above 5 in the last eight is a suspect, which the first four cannot clear.
- Still open: A finite sample cannot exclude harm that it lacks. In one scenario, harm in a fifth of the replicates is absent from four with a chance of 41%, and from twelve with 7%.
  Expected failure: TestHarmThatTheScreeningPairsLackIsBlocked.
- Test: TestSevereHarmThatFourPairsLackIsBlocked, TestHarmIsFoundWhereTheFirstPairsFaultMissesTheService, TestHarmThatTheFirstPairLacksIsBlocked, TestSequentialTestDecidesRepeatingScores.
- Attempts under [model version 7](../one-page-rule.md): Every scenario has a pair with the highest load. A shorter timeout under a `slowdown` gets twelve pairs, after an outage in 14 of 32 pairs was absent from the first four
  (TestATimeoutThatOnlySomeDelaysReachIsBlocked). Keeping a subject open after any score above 5 changed no result on 40 fleets.
  The limit stays: harm in a fifth of the replicates, which does not depend on the load, is absent from two pairs with a chance of 64%.
- A tester's seed 551200 (8 fleets) had one severe miss, which needed an approval only for other scenarios: 5.9 margins, whose first four scores were 0, 0.76, 0 and 0.84.
  Four pairs now clear a subject with three standard errors, not two (TestSevereHarmWithLowScoresInFourPairsIsBlocked). Sixteen common-sense changes of that fleet then took 328 pairs, not 322.5.
- Two screening pairs lost an outage in every third or fourth replicate that begins after them, which the four of model version 6 found. No scenario now passes before four pairs
  (TestSequentialTestDecidesRepeatingScores). Version 6 took them only under stress; one count for all scenarios is one rule fewer.
- Attempt with [cone pairs](../cone-pairs.md): 32 pairs in every scenario with a fault changed the result of none of 188 narrow changes.
- The part of this bug that was due to a wide change's cones is [fixed](wide-cones-lose-approvals.md).
