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

## The tests that changed after 0.5.0

A second reader, a model that wrote none of the changes, read every removed or modified line of the tests, checkers and scripts since 60fe4f96.
Rows that name no run were only read. Changed signatures, split helpers and added assertions are omitted.

| Test and change | Conclusion |
|---|---|
| `test/faults/checker`: `hasPassedWithValue` stands alone, and `checkRehearsedMix` accepts a further live mix | **Weaker, repaired.** Any passed rehearsal counted, even of one scenario. It now needs every required scenario, as the stage's own mix does. The further mix itself follows from the rule for unconfirmed writes. Its age is no longer bounded, because the gate reuses saved verdicts. A history of 541 faults with real agents passes, but needed no further mix. The planted bug `stage-ignores-other-rollouts` is still detected. |
| `TestEveryForwardStage...`: `readCandidate` finds a catch-up's rehearsal | **Weaker, repaired.** It did so for any stage, and now only for a catch-up. The default seeds pass. |
| `TestConesGiveTheResult...`: discarded cones count | **Weaker, repaired.** Only "a step after another" needs that. The other rows require cones in the verdict again, and pass. |
| Its row "a harmless wide change" became a test of its own | **Weaker, repaired.** It had another fault and no executor with 3 partitions. It passes with both as they were. |
| `TestOtherEditsDoNotHideTheJointHarm...` (new): a lower load, and no row with a saving | **Weaker, repaired.** That row is back, and passes. |
| `test/faults/checker`: `hasUnappliedStage` and two terms of `isBehind` deleted. `test/gate`: the excuse for a lost stage deleted | Stricter |
| `test/faults/checker`: a retry's read begins at its first attempt | Justified: a retry gets the stored first answer. It needs the same path and request ID, and a new test refuses any other old state. |
| Three planted bugs and two mutations have new anchors | As strict: each removes the same rule. |
| `test/pushsim/checker`: an empty mapping may return | As strict: only one that twin replaced on that host. |
| There: a value that a move restores is the host's own | Wider, and justified: the write must restore a leftover, and the new service must never have pushed the value. The excuse then holds for that value in the whole service. |
| There: edits are excused by host and not everywhere; new checks of defaults, aborted values, held values and rollbacks | Stricter. Their exemptions narrow only those new checks. |
| `test/pushsim`: the config of a zoneless override counts as rehearsed; commands see presences; recordings list hosts; no judgement under a halt after a restore | As strict: each follows the product (`getHostConfig`, `Monitor.JudgeStage`). |
| There: the operator aborts a rollout that waits after a restore | Justified: a person must decide on a lost rollout's keys. It trusts the product's text, so it would miss a needless wait of that kind. |
| `TestHostWithAnOldDiskBlocksARevert...` became two tests | Justified: it pinned K91. The assertions remain for an old disk before the restore. |
| `capture-gives-no-host-both-a-scalar-and-its-member`: one host keeps `pushed` | Justified: a start no longer changes a default. |
| Expected failures became assertions: dotted name after an erasure, write error after a revert, rare harm | Stricter |
| The erasure before a first report expects drift, and not the old value | Justified: an erased agent and a new image look alike, so twin guesses neither. The drift must name the old value. |
| `TestStagesAreRehearsedWithAWrite...` became `TestRulesOfUnconfirmedWrites` | Stricter: both values, after three kinds of end. Its earlier key is inert, and still gets only the old value. |
| `TestHostAppliesNoPermitAfterAPauseOfItsClock`, deleted | Justified: it was an ordinary write under a fresh permit, and could never pass. No test shows that limit now. |
| `TestReplicaIsAHostOfItsOwnRolloutOnly` (new) follows all stages | Stricter, but it omits catch-ups. With them it fails: a catch-up of a host rollout lists the replica. That is an open fault. |
| `test/gate/incident_test.go`, `test/pushsim/migration_test.go`: a controller gets its old value, and not none | Justified: the old value is the one that a revert restores. |
| `mix`: a revert's envelope is deleted, and its costs are a return's | Justified. The factors are equal (1.6 times 1.25 is 2). One row is now charged, and a new one keeps the uncharged case. |
| `TestAReturnHasItsMeasuredEffect...`, `TestOnlyAWholeRevision...` | Justified by K113. The boundary is still exact to a second, and the refusal is still tested. |
| `TestJudgeStageCompares...` passes the previous stage's suspects | Justified: earlier hosts outweigh one host only if they were measured. Without the suspects, only that row changes. |
| `test/stagesim`: the CPU factor also applies to earlier stages' hosts | As strict: their ratio, the limits and the seeds are unchanged. |
| `TestOnlyHarmThatRecurs...`: 12 exact runs, not 4. The model's golden file | Justified by K9 and model version 8. The rows' results are unchanged. |
| `TestRequestIDActsOncePerSubmitter` expects no conflict of digests | Justified by K118. The server's tests require the conflict, on every route. |
| `TestNobodyApprovesTheirOwnChange`, the backoff's expected failure, the release's ledger versions 3 and 4, the recorded terms | Stricter |
| `test/gate`: the origin `found`, `approved` in a history, the refusal of a pushed change, an agent without its token file. The form of a restore's halt ID, another change for a supersede, the relay's new route | Justified: each follows a deliberate change, and is as exact. |
| `test/review`: unread values and an outside link need an approval; `package.json` is not listed; the orphan is halted first; a new sentence. `test/kubernetes`: an unknown Secret is approved | Justified by the review's new rules and K77. None turns a refusal into exit code 0, and the leak check is unchanged. |
| The stand-in kubelet reports only pending pods. The simulated group skips a waiting task | As strict: both follow the real component. |
| `TestNextStepFollowsTheController`, `promimport`, `manifest`'s two messages, `configfile`'s row "addresses" | As strict or stricter. That row now keeps the file's spelling. |
| `scripts/check-upgrade` starts from 0.5.0 | Stricter: CI still runs both earlier releases. |
| The case `return-multiplies-zone-costs` | Needs no replacement. `effect` is the whole measured factor again, and the unedited case passes (1.15 and 1.23). |

## After that reading

A further reader, a model, read these and the five repairs. It found the first test weaker, which now also requires that an empty ReplicaSet stays empty, and that the old ones do not exceed the replicas.

| Test | Change | Why |
|---|---|---|
| `TestSizesKeepTheCapacityAndThePermits` | It no longer limits an earlier template to its available pods. | That limit was [staged-fix-removes-serving-pods](bugs/staged-fix-removes-serving-pods.md). |
| `TestAControllerGetsItsOldValueAndIsNamedWhileItsHookFails` | It breaks the hook once that has accepted the first value, and not once the file has it. | Under load, the hook failed for that value too, which the status rightly named. |

## The tests that changed after cd483d80

A reviewer of tests (a model) that wrote none of the changes read every modified or deleted test since cd483d80. Rows that name no run were only read.

| Test and change | Conclusion |
|---|---|
| `TestAConeOfTheTargetsFinds...`: three cases are oversized, and then compare the exact pair with itself | **Weaker, repaired.** `TestAVerdictWithOversizedConesHasTheHarmOfExactPairs` gets a false pass if an evaluation does not replace such cones. |
| `TestReplicaIsAHostOfItsOwnRolloutOnly`: the checker is off | **Weaker, repaired.** Its first violation must be the replica's write outside a stage, which is the last event. Its check of stages is stricter. |
| The case `managed-parent-nests-leading-dot` became part of a random search | **Pinned again**, as `TestNameWithALeadingDotStaysOneNameInAManagedMapping`. Its steps fail at cd483d80. |
| The case `replaced-mapping-with-flat-prefix-never-ends` did too | As strict: seed 260 fails without the fix. |
| Six further cases of `test/knownbugs` became Go tests | As strict, although five have no real processes. All eight deleted cases pass on the real binary. The two tests of verdicts fail at cd483d80. |
| Expected failures of `pushsim`, `gate`, `configfile`, `signals` and `stagesim` became regular tests | As strict: each requires the result that it had named as correct. For a moved host with erased data, that is drift. |
| `TestPlainScalarOfAnotherType...`, deleted | Justified: it pinned a mechanism. `TestPushOfAStringThatAHostHasWithAnotherTypeIsRefused` checks the files. |
| `TestAnotherVersionDoesNotClearTheCrashOfAValueOnOneHost` became two tests | As strict, see below. |
| `TestValueThatHangsHalfOfTheHosts...`: 32 selections, without those that take a whole zone | Stricter. Its earlier input passes too, 20 times. The exception has an expected failure. |
| Tests of three rules that were undone: few requests, the CPU of one host, and a partial admission | Justified. The expected failures of cd483d80 remain or are back. `version-passes-by-unapplied-object` was a remainder of the last rule. |
| `TestRuleWhoseInputsHaveEnded...`: `hasEvidence` reads `IsUnconfirmed`, and the samples end later | As strict: the query's time is the same, and a test of `stagesim` shows that such a host delays the stage. |
| `TestRestrictionKeepsEachDialect`: `ifnot` for `default` | As strict: `default` is now rewritten, and CI checks it on a real VictoriaMetrics. |
| `TestSearchWaitsOnlyWhileTheProcessIsSaturated`, deleted | Justified: `link.Admission` replaces the monitor, and its test has the same three cases. Neither checks that a dial calls it. |
| `TestOnlyShortCones...`: 0.01 s for 0.5 s | Justified: the threshold of 3 s is gone, and 20 ms is the workers' default. |
| `revert-after-restore-skips-absent-host` | Stricter: it had pinned K47. |
| `TestRepairOfAWrongDefault...` and `TestNewHostGetsTheDottedNames...`: another setup | Justified: both relied on K49. Their assertions are unchanged. |
| `pushsim`: the real `SpellingStore`, styles in requests, and keys in invitations | As strict: each follows the product. But every seed has another history, so a pinned seed of the random search need no longer reach its bug. |
| `stagesim`: the tracker gets copies of the presences | As strict: they have all four fields that it reads. |
| `TestAWorkloadDropsItsCount...` reads the stored edit | As strict: the function that it called is gone. |
| `CheckPools`, `TestEveryModeGetsRightAnswers...`, `TestConesGiveTheResult...`, `TestAStageLacksTheCost...`, `TestVictoriaMetricsGives...`, `TestEachRevertRestoresTheQuotes...` | Stricter |
| `TestHostWithManyHaltsConnects`, `TestRelayWithholdsAPermit...`, `TestHostThatConnectsWhile...`, `writeFileValue`, `compareLevels`, the scheduler's simulation, `BenchmarkAgedFleet` | Signatures, helpers, or options that are off by default |

### The crash of a service's only host

The case of `other-version-clears-one-host-crash` first requires that the change fails beside an inert flag, and 905ee196 made it pass. That pass is right. With `crash: always` on the case's fleet,
the push of cd483d80 completes and 95.69% of the service's requests fail. Now the stage is rolled back, and 0.61% fail. `TestCrashOfTheOnlyHostOfAServiceReversesAStageOfManyHosts` has the live stage.
With 11 such services, both flags must pass. With 12, the inert flag must fail, so the crash test cannot be absent, and the opaque flag is still an expected failure.

### Failures of CI at 266a46b6

This reviewer changed the first three tests, and they have had no second reader.

| Test | Cause | Change |
|---|---|---|
| `TestAnEditDoesNotNarrowTheFaultsThatTestAnUpgrade` | Since 9acb6427 an upgrade is a part with its own faults. So the harmful one fails, where it only needed an approval. | It must fail. A harmless scenario keeps the old assertion. |
| `TestStagesUnderDisturbances/added-pods` | One failure is significant among at most 10 updated replicas. The test raced a bake of 2 s, and its eviction came in the stage of 11. | The seventh pod stays in its start until the eviction. With 7 s of delay before that, the old test fails and the new one passes. |
| `TestEachPlantedBugMatchesTheSource` | The lines of two planted bugs had changed. | New anchors. `chunks-not-replicated` is detected. `agent-writes-another-value` stalls a rollout, so `progress` reports it instead of `config-files`, as at cd483d80. |
| `TestAnAutoscalerNeedsTheTelemetryOfItsInputs` | A Python controller exceeded its 10 s, at a load average above 200 on 32 cores. That load is the probable cause; it did not repeat. | None |

## The tests that changed after 47b591d7

A reviewer of tests (a model) that wrote none of the changes read every removed or modified line of the tests and checkers, up to 6a545b78. Rows that name no run were only read.

| Test and change | Conclusion |
|---|---|
| `api/spec/spelling_test.go`: 24d94d03 created a file of that name, and so deleted ten tests, two of them of secrets | **Lost, restored.** They pass. A comparison of all test names found no other such loss. |
| `pushsim`: a host with an old disk or a removed record may end with named drift, adopted drift, or its own write as drift | **Too wide, repaired.** The excuse lasted for ever. It now ends for a value that twin has written since. 2,500 seeds, among them 9100709, and the pinned ones pass. |
| `pushsim`: a kept value of another service's change, in a reverted key | Justified: that key has no default, twin has not written the value, and the host's service has never pushed it. |
| `pushsim`: two of five seeds have other operations | Justified: [scripted cases](pinned-seeds.md) replace the pinned seeds. An old file counts as an edit, so those histories check fewer final values. |
| `TestStoppedRandomHistories...`: odd seeds convert ended rollouts only at their reverts | **Weaker, repaired.** Each history now runs in both ways. All 19 earlier histories are unchanged. |
| Fault checker: a write whose stage has no fleet passes | **Too wide, repaired.** It now needs a failed regeneration, which fails the check. |
| Fault checker: `started_at` of a queued start | Justified: both times are write-once, and a queued start after its start is a violation. |
| Fault checker: the ageing load's inert keys | As strict: no earlier key has that prefix, and each write of them still needs its stage. |
| `scripts/check-upgrade a6dcb8e` stops all processes | As strict for the data: it has the same load, `checkLedger` and `checkHosts`. Each test that needs a release matches one of the two patterns. |
| `TestReusedKeySkipsNoRequestAfterAnUpgrade`, and two assertions of outcomes of ledger version 2 | Weaker, by a [decision](old-processes.md): a request of 0.3.0 that is retried after the upgrade acts again. |
| `TestStoredDataOfEachReleaseOpensWhole` ignores `state` after a restore, and a null `old` | As strict: both concern only the new archive of 0.5.0. |
| `TestControllerStaysInForceAfterAnUpgrade`, the tests of agents without an instance | Justified: the states that they tested are no longer supported. |
| The oracle also runs the faults of the part that failed | Its three new labels are its own measurements, with its own random numbers. But a label now depends on the verdict: a change that passes gets no such run, so "0 of 129" cannot count harm under a part's faults. The manual says so. Not repaired: each of up to 256 parts would need the oracle. |
| `TestAnEditDoesNotNarrowTheFaultsThatTestAnUpgrade` expects no approval | Justified: the approval stood in for the upgrade's own faults, and the harmful upgrade must fail under those. |
| `TestChartIsRenderedWithItsDependencies` expects an approval; the row "unused variable" | Stricter: each turns a pass into an approval, and a row keeps the pass. |
| `TestFixOfAnOutageStillReversesIfItsHostsFail`: its earlier input waits | Justified by the manual's rule for outages. It must not complete, and a new row needs the reversal. |
| `TestStageOfAnIncidentIsAlsoRehearsedWithTheAdmittedEdits`, `TestCallerThatWasDownRecovers...`, `TestHostsAddedToSaturatedOnesAreNoCost` | They were new, and their rules were undone. |
| `TestAcceptMovesTheBaselineOfAnIndirectCause` also expects the named service; two mutations have new anchors | Justified by the fix of 5373cd59, and as exact. Each mutation removes the same rule. |
| `TestVerdictOfAWorkerThatSimulatesNothingIsRefused` starts a worker before its dry run | Justified: that may rehearse the rollback, and hung without a worker. It then passed 8 times. |
| Expected failures that became tests, or got a narrower input; the other checks of `pushsim`, `faults` and `gate` | Stricter |
| The previous reviewer's `added-pods`, two anchors, and exit code 1 for the upgrade | As strict: the eviction still meets an open stage, no bake or expectation changed, and each anchor plants the same bug. |

### Failures of CI at 2073c7a2

| Test | Cause | Change |
|---|---|---|
| `TestCheckFindsADependencyOnAFutureDate` | [The product's](bugs/controller-may-depend-on-date.md): a timeout passed a slow controller. | The check waits as for any batch. The tests of dates allow a minute for one, instead of 10 s. |
| `TestScenarioPageExplainsAFailure` | By the page's text and its code, not reproduced: the test clicked the link in the queue while a poll moved its row. | It waits for the row among the finished ones. |
| Two tests of an orphaned reload, with `-race` | Their helper closed the lock, and only a file ordered that after the command's start. | It replaces the descriptor instead. |

### New tests without their fixes

Each fix was removed in a build. The tests of the following then failed or timed out:
revocations, operator tokens and issuers after a restore (7 tests), a follower that cannot answer, a token's premise, a late approval, the console's cookie, a shared pair, a worker's memory (2),
deferred messages, the event log, slow stages (2), expired stages, the hourly action, the order of reloads, second links, a busy store's status, the queue of edits, an omitted rollout, verdicts (6), mixes (4), searches (2), outcomes, a prune, the wait after a restart, an aborted rollout's cost and the disk's reserve.

| Test that passed | Why | Repair, seen to fail |
|---|---|---|
| `TestReloadOfAKilledAgentHasATimeout`, `TestTimeoutOfAnOrphanedReloadCountsFromItsStart` | The command's own timeout killed it a minute later. | That is now an hour, and in the first test a command that is still alive succeeds. |
| `TestOutageOfAnyLengthKeepsEveryMessageInOrder`, if status 503 defers messages | Deferred messages are repeated in order too. | No later message may be tried during that outage. |
| All tests of the webhook, if the saved cursor passes a deferred message | None had a second leader, which would have lost it. | `TestNextLeaderRepeatsADeferredMessage` |

No test reaches `convertOmittedRollout` in a server: `pushsim` has a copy of its steps.

The lead developer read that reviewer's changes to `checkWakeExpression` and `TestScenarioPageExplainsAFailure`. Both keep their assertions; the longer timeout belongs to tests that judge dates.
The expected failure `halt-waits-for-restarting-agents` took a halt that missed the benchmark's timeout for a broken set-up, and now counts it as the bug. That change had no second reader.
