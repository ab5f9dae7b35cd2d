# hosts-lost-one-stage-later-pass

- Found by an independent tester (a model).
- Symptom: A value killed each host during the next stage. The rollout completed with 12 of 16 hosts dead.
- Cause: Losses were compared within one stage, whose own hosts diluted them to half or less. A host that repair had reimaged no longer counted at all.
- Fix: One more comparison, of the earlier stages' hosts with all others. The checkpoint carries each service's losses beyond the comparison group's rate
  from stage to stage. Hosts whose agents did not shut down are tested against an assumed rate of 10%, so three suffice in a small service.
  Rehearsals do not use it, so no verdict changes.
- Failed attempts:
  - Counting all losses of updated hosts broke TestNewLeaderKnowsInWhichStageHostsWereLost. Counting all of both groups was rejected: a new leader
    knows the lost updated hosts from the ledger, but not the others that have left the recording.
  - The pooled rate alone let one scaled-down canary reverse a rollout, because the comparison group's past losses are not in it: 8 of 600 instead of 6.
  - With the stage's lost hosts in the comparison group, the value excused itself by killing them during the pause.
- Measured in `test/stagesim` on the real traces:

  | Wrong rollouts | Before | After |
  |---|---|---|
  | Hang after 13 minutes, one service, of 1,000 (seeds from 4000000) | 104 | 9 |
  | Harmless, one service, of 3,000 (seeds from 31000000) | 32 | 32 |
  | Harmless, all services of 4,000 hosts, of 600 (the same seeds, which also showed the second failed attempt) | 6 | 6 |

  Of 1,000 harmless rollouts to all of 40,000 hosts (seeds from 4000000), the first version of this fix reversed 18. Only those 18 were repeated on other
  versions: the code before the fix reverses 14 of them, and the final code 15.
  The documented allowance remains: half of the hosts, and any share while over 5% of the comparison group leaves too. A rollout also cannot see what happens after its last bake.
- With 16 real agents that were killed 17 s after their reload, and bakes of 12 s, the rollout reverses in its second stage.
- Testers found seven regressions of this fix and its repairs, each with its own file. Six reversed harmless rollouts after reimages, scale-downs or restarts, and one lost the carried count.
- Tests: TestHostsThatVanishInALaterStageReverseTheRollout, TestEarlierHostsWithoutTheValueAreLostOnlyIfTheyHadVanished, TestLossesOfBothGroupsDoNotAddUp, and "late hang" in `test/stagesim`.

## Half of the hosts (K34)

A value that hung every second host completed with 5 of 12 lost. Hosts of earlier stages that vanish without a notice are now allowed a quarter, are tested against 5%, and must be at least three.
Harmless rollouts to one service that reversed, of 3,000 with generated traces and seeds from 8810000:

| Rule | Agents announce a scale-down | They are killed | Every second host hangs |
|---|---|---|---|
| Half, 10% | 5 | 8 | Completes |
| A quarter, 10% | 5 | 8 | Completes |
| A quarter, 5% | 5 | 14 | Reverses |
| That with at least three; **kept** | 5 | 11 | Reverses |

The third row reversed none of 600 harmless fleet-wide rollouts to 400 hosts. The real traces were not measured again. Rehearsals do not use this check.
Test: `TestValueThatHangsHalfOfTheHostsAfterTheirBakeIsReversed`.
The quarter [reversed a harmless rollout when a zone failed](zone-loss-reverses-harmless-rollout.md), and now needs losses in several zones. The table predates that.
Expected failure of what remains: `TestValueThatHangsTheHostsOfOneZoneAfterTheirBakeIsReversed`.
