# Review of the tests that changed before 0.5.0

A reviewer (a model) that wrote none of them read every changed, replaced or deleted test from 4005ffa1 to 3f978505.

```sh
git diff -M --diff-filter=MDR 4005ffa1 3f978505 -- '*_test.go' test/
```

## Weaker than before, and repaired

| Test | What it no longer detected | Repair |
|---|---|---|
| `test/lint`'s layout test, for `TestArchitecturePageMatchesTheImports` and three depguard rules | The new layers put `store`, `rpc` and `distributed` below `rehearsal`. Any package of `rehearsal` could import the chunk store or `distributed`, which only `engine` could before. | Two rules, with three planted imports that the test missed. No file broke them. |
| `test/promises`, `list_allowed_values` | After a release and a start, it allowed the most common value on every host, although only a reimaged one gets that default. It would have missed the loss of a host's own value. | Only a host whose disk was replaced may have it. Seed 41, with 118 faults, passes. |

The layout test is stricter elsewhere: it reads all build tags and both modules, orders the layers that shared a row, and has planted imports.

## As strict

| Test | Why |
|---|---|
| `TestAWideConeHasTheCalleesOfASubjectWithRepeatedErrors`, deleted | It pinned a deleted rule. On the commit before that deletion, two new cases pass a harmful change, and `TestAWideChangeNearItsMarginHasTheVerdictOfExactPairs` fails too. |
| "a wide change" with 1.22 for 1.17; "an accident in the stress pair" with 3 for 9 | Both old inputs remain as cases, with the same results. A score of 9 costs twelve exact pairs instead of four. |
| `TestAWideChangeWithHarmAtOnlyTheUnsharedFaultTimesIsBlocked` | Its input is unchanged. It is still an expected failure, so `wide-cones-lose-approvals` was merged into `rare-harm-passes`, and is not wholly fixed. |
| `TestForksHaveTheResultsAndLogsOfWholeRuns`, deleted | Forks are gone. |
| `TestLargeRunIsCompressed`, deleted | `runcodec_test.go` has the round trip, and a size limit that follows from the message's. |
| `TestSeedsThatStillFail`, deleted | Its two seeds must now pass. |
| `TestAFittedVersionPassesOnTheHostsOfEachStage` | An expected failure became a rollout on real processes. It has another fleet, on which the commit 4005ffa1 stalls too. The old fleet's version now completes as well. |
| `test/pushsim`: failed writes, an empty mapping's first member, the managed paths at a permit's time | Each excuse is narrower, and `CheckConfig` is new. The mutations changed only by a renaming. |
| `test/faults/checker`: a rollback during a rehearsal | Its window only shrank. |
| `TestTwoTeamsWorkSideBySide` | It expects disabled buttons instead of the server's refusal. `TestEveryRouteEnforcesItsRoleAndItsTeam` has that refusal. |
| `TestAnotherTeamCannotAdmitAReviewedEdit` | A proposer without a team is now refused, and dry runs are checked too. |
| `test/manual` | It covers the moved pages, runs the guides, checks the index, and matches known issues in both directions. |
| `TestHostWithoutAKeyHasItsOriginalValueUnlessThatWasAdopted`, replaced | Its successor has five cases, before, during and after a rollout, and a test on real processes. |
| `TestGate/recording` | It again requires kubectl's retry. |
| `test/promises`: partial approvals | They count as the approvals that they are, and the planted violation removes them too. |

## Wider, by the manual

| Check | Now accepts |
|---|---|
| `test/promises`, `outcome-status` | A result after 5 minutes instead of 15, because the first and the last of three means may be short. |
| `test/promises`, retries | It counts started rollouts, so it misses a duplicate that is withdrawn from the queue. `TestQueuedRolloutsStartInOrderOnTheConfigOfTheirTime` has the refusal of such a duplicate. |

Four further excuses are wider, and have another reviewer: those of the simulator's seeds 3303284 and 3307696, the emptied file in `final-config`, and `wasWithdrawnDuringRehearsal` in `test/gate`.

## Additions for one case

| Addition | Case |
|---|---|
| `Original.IsAdopted`, a stored field | A host that lacks an adopted key, in that key's first rollout |
| `State.hasLostCommands` | It disables one refusal of a revert in a ledger that was never restored. |
| `widensUpdate` | A DaemonSet's `maxUnavailable`, judged as if it had four pods |
| The prefix `prometheus.io/` in `isCovered` | A scrape annotation beside an autoscaler of custom metrics |
| `isHook`, by this reviewer | Secrets that Helm or Argo CD replace by a deletion |

No flag was added.

## Four loosened checks

A reviewer (a model) that had written neither them nor the rules that they judge compared these excuses with the promises. None hides a fault of the product.

| Excuse | Why the promise allows it | Change |
|---|---|---|
| `test/pushsim`, 3303284: a moved host gets a leftover's original just after its new service manages the path | A permit is valid for 3 s. | Narrower. It covered any value that twin had written on a host that had ever moved. The value must now be from before the last move. |
| `test/pushsim`, 3307696: a change that has not started has pushed nothing | The value is the image's own. The excuse covers only a value that the host keeps or gets back, so a write for such a change still fails. | None |
| `final-config`: an emptied file with an old data directory | If the ledger never saw the empty disk, that is an edit, which twin names and does not undo. | Narrower. It also excused a catch-up that was overdue before the old disk, and a host that twin names as `behind` for ever. Two new cases pass the earlier checker. The history of `4-short-log` was not kept, so it was not checked again. |
| `TestEveryForwardStage...`: a rollback during a stage's rehearsal | A rollback waits for no verdict, and could as well have followed the stage. Promise 3 now says so. | Narrower: the host's value must date from that reverse stage, and not from a forward one. Wider: it covers the keys of other running rollouts, which a rollback withdraws too. |

The wider part closes two failures by chance. Two scripted runs on real processes showed them, and passed after the change: one withholds the worker during a rollback, and one pauses the agents of a reverse stage.
They depend on bakes in real time, so they are not in the repository. The default seeds then passed 8 times, and 24 further seeds once.

The reviewer's own widenings have had no second reader: that part, and two in `test/pushsim`, where 2 of 4,000 unused seeds failed.

| Seed | Fault of the checker | Excuse |
|---|---|---|
| 3910889 | A restore made a reverted rollout run again, and its stage overwrote an edit of its own key. The checker still took it for ended. | After a restore, a rollout owns its paths while one of its stages lists the host. |
| 3912181 | A halt delayed two rollbacks until after their reverts' ends. The value that they restored then counted against its own rollout's budget, unlike during the revert. | It does not count in a reverse stage that replaces a reverted value. The policy's limits still count it. |

## The second reader of those changes

A reviewer (a model) that wrote none of a545717e, 8fb1db28 and aa30a960 compared them with the promises and the product. None hides a fault of the product.

| Change | Evidence | What it cannot detect |
|---|---|---|
| `isAwaitingWithdrawal` | Read only. A live mix assumes the writes of open stages, and a rollback writes the whole committed config. The mixes on the way were already excluded in 0.4.0. | It does not require that the reverse stage is still open, and neither does `isAwaitingStage`. `getLiveValues` assumes no write of a stage that bakes or has ended. |
| `wasWithdrawnDuringRehearsal`, for other rollouts' keys | Read only. The stage has its verdicts, and the same files result if the rollback follows it. A host in both gets no unrehearsed config: its rollback raises `Generation`, and `replanWrite` then refuses the forward write. | A host in both is excused in its other keys. The simulator's `checkRehearsed` judges each whole file. |
| Seed 3910889 | It fails with the earlier checker. The backup at 35 s has r23 running, the restore is at 227 s, the edit at 390 s, and r23's forward stage at 561 s. So the edit was made during a rollout of its key, and the check that the ledger has saved it still applies. | After a restore, a catch-up that overwrites an edit of a rollout's path within `MaxStageAge` of that rollout's stage. |
| Seed 3912181 | It fails with the earlier checker. The three hosts are in three stages of one host each: two rollbacks and one catch-up. A rollback has the budget of the rollout that it withdraws, and none is below 1. | After its revert's end, the checker holds a rollback only to the policy's limits. It did not compare one with the withdrawn rollout's budget before either. |
| `TestHostWithoutAKeyHasItsOriginalValueUnlessThatWasAdopted`, replaced | Its successor fails if `GetUnpushedValue` always returns `Given`, and if it always returns `Value`. Those are the old test's two cases. | None found |

That reviewer replaced the expected failure in `TestMovedHostGetsItsOwnValueBackAfterTheAgentsDataWasErased` by an assertion, with five further cases, and changed no checker.

## A moved host that is unverified

Seed 14104574 failed with "no stage lists new-96". The host had moved to a service that gave it no config, and the write only withdrew its previous service's value, as the manual says.
The first correction kept such a host new while the product listed any leftover. A second reader found that too wide, because it trusted the product and disabled four checks.
The checker now has that reader's version: it accepts only an unverified host's write in which every leaf restores a leftover.

## Assignments after an alarm

`TestNoReuseComparesWithSavedVerdict` failed under load. Its fake worker evaluates a task again until the result is acknowledged, so the assertion could see the three assignments from before the alarm.
It now judges only those of the change that is submitted afterwards.
