# The known bugs of 0.5.0, and their states in 0.6.0

The list was collected at 60fe4f96 from the journal, the manual's limits and testers' leads. A model compiled the states from the developers' reports, the commits and [bugs/](bugs); it did not rerun their tests.
A `name` is the file `bugs/name.md`. XF marks an expected failure, which has the entry's name unless another follows.

| State | Meaning |
|---|---|
| Fixed | The named test covers it. Not each of these tests was seen to fail on the old code. |
| Partly fixed | The row says what remains. |
| Failed attempt | Open. A fix was tried, for 0.5.0 or earlier unless the row says otherwise. |
| No fix | The journal argues that none is possible. |
| Not reproduced | The row says what was tried. |
| Not reached | Open, and no fix was tried for 0.6.0. |

| | Bug | State | Test, or what remains |
|---|---|---|---|
| K1 | An agent's data is erased before it reports a first write; a move then loses the host's own value (`erased-agent-data-restores-pushed-value`) | Fixed | `TestMovedHostLosesNoValueAfterAnErasureBeforeTheReportOfAWrite`. The file stays, and drift names the own value. |
| K2 | After 256 pushed values, new hosts lose keys without a default (`many-pushes-lose-host-specific-values`) | Fixed | `TestANewHostKeepsItsOwnValueAfterManyPushesOfAnotherKeyWithoutADefault` |
| K3 | Another program's edit is lost without `RENAME_EXCHANGE`, or with two edits around one exchange (`concurrent-edit-is-overwritten`) | Partly fixed | The first: `TestEditOfTheCopyIsKeptWithoutRenameExchange`. No system call prevents the second. |
| K4 | A power loss tears a config file that is a mount point (`known-7`) | No fix | No rename can replace it. |
| K5 | Old disks on a majority lose the last commands without an alarm (`known-34-all-disks-rolled-back`) | No fix | No process has seen the lost position. |
| K6 | The upgrade from 0.4.0 gives a host with a just replaced disk the default, refuses a revert, and keeps only 1,000 rollouts revertible (`upgrade-loses-own-values`, `upgrade-keeps-only-1000-reverts`) | Fixed | `TestStoppedRandomHistoriesContinueAfterTheMigration`, which passed 1,499 histories once, and `TestOmittedRolloutCanBeHaltedAndReverted` |
| K7 | Stages are rehearsed without a cut-off host's unreported write (`abort-omits-unreported-write`) | Fixed | `TestRulesOfUnconfirmedWrites`, `TestLiveMixesHaveTheValuesOfTheFiles` |
| K8 | Harm that the screening pairs lack passes (`rare-harm-passes`) | Failed attempt | XF |
| K9 | Cones pass a wide change's harm at unshared fault times (`wide-cones-lose-approvals`) | Fixed | `TestAWideChangeWithHarmAtOnlyTheUnsharedFaultTimesIsBlocked`. Narrow cones still clear an interval below 1. |
| K10 | A harmful change passed the benchmark as ten steps (`accuracy-steps-round-twice`) | Fixed | `TestStepsOfAWholeNumberIncludeEveryTransition` |
| K11 | Small steps are charged with lasting harm only, not with that of their pushes | Not reproduced | Rising `startup_time`, `warmup_cpu_cost` and `reload_cpu_cost` on services of one to four hosts failed a deployed scenario no later than a staged one. Staged scenarios still have no references. |
| K12 | Without a measured CPU, the costs of versions do not add up (`unmeasured-opaque-steps-add-up`) | Partly fixed | For the pushes that a recording has: `TestUnmeasuredStepsAddUpOnceARecordingHasThem`. XF for later ones. |
| K13 | The model underestimates collapses by bursts (`model-misses-collapse-by-burst`) | Failed attempt | XF |
| K14 | Other starts ignore an aborted rollout's measured CPU cost (`superseding-fix-is-stuck-by-measured-cost`) | Not reproduced | The abort records the cost, and the next start's mix has it: `TestAStageLacksTheCostOfTheAbortedRolloutThatItReplaces`. |
| K15 | An aborted rollout's revert can give a host that is behind an unrehearsed config (`catch-up-creates-unrehearsed-configs`) | Not reproduced | Only by reading: the push core seems to exclude it. |
| K16 | A reverse stage during another rollout's rehearsal leaves outdated verdicts valid (`step-starts-on-outdated-mix`) | Fixed | `TestRulesOfInterventionsDuringARehearsal` |
| K17 | A second recording or intervention does not void a step's pass (same file) | Fixed | Same test, `TestRecordingVoidsAPassAlsoAfterAnIntervention`, `TestPassWaitsWhileTheLeaderLoadsANewRecording` and `TestEveryRelatedRollbackVoidsThePassOfAnIncident`. A recording with the same `fleet.yaml` still voids only one pass. |
| K18 | A new host gets the committed config without a rehearsal under a later policy | Failed attempt | XF `new-host-skips-later-policy`. Withholding the config would leave the host on its image, which no policy has rehearsed. |
| K19 | Entry points beyond the tenth get no surge (`surge-omits-small-entry-points`) | Fixed | `TestEntryPointsBeyondTheTenthGetTheirSurge`. At most ten of them double at once. |
| K20 | A controller can depend on the date unnoticed (`controller-may-depend-on-date`) | Partly fixed | A rule that starts on a future date: `TestCheckFindsADependencyOnAFutureDate`. XF for one future period. A date that needs a state, and Go on arm64, remain. |
| K21 | After two edits, a recording counts as reflecting an undone value (`recording-assumes-replaced-aborted-value`) | Not reproduced | `TestRecordingReflectsAnAbortedValueUntilTheFirstOfTwoEdits` passes. |
| K22 | Kubernetes stages measure neither CPU nor startup time (`envelope-of-pods-not-enforced`) | Partly fixed | CPU, with `metrics.k8s.io`: `TestStagesUnderDisturbances`. Startup time remains, and the CPU once the last old pod is gone: XF. |
| K23 | Only a Deployment's pod template is staged and reversed, and a complete update cannot be reverted | Not reached | |
| K24 | A harmful object passes with a compensating one that is never applied (`edit-passes-by-unapplied-object`) | Partly fixed | A staged template waits for it: `TestFirstStageWaitsForAnAutoscalerThatItsEditNeeds`. Later edits do not count on it: `TestALaterReviewIsRehearsedOnOnlyTheAdmittedObjects`. XF without stages, where a refusal breaks Helm upgrades (`helm-order-refuses-reviewed-upgrade`). |
| K25 | The webhook gates no Services, routes or Secrets; Argo's and Flagger's steps check no approval or ConfigMap | Partly fixed | Flagger's blue/green, A/B and mirroring: `TestNextStepFollowsTheController`. The approval: `TestTheFirstStepNeedsTheApprovalOfItsReview`. Further kinds, and a step's ConfigMaps, would be features. |
| K26 | An admission that commits after its timeout escapes the mutex (`late-admission-escapes-its-mutex`) | Fixed | `TestACommandIsRefusedOnceItsPremisesAreOutdated` |
| K27 | Other rollouts see a Kubernetes change only once a recording has it (`stage-ignores-admitted-edits`) | Partly fixed | The tests of `test/gate/admitted_edit_test.go`: stages, incidents, reverts, and admissions beside a running rollout. XF `incident-ignores-unstaged-edit`. |
| K28 | A chart's unusual values file passes as an application's (`unrecognized-chart-values-pass-as-opaque`) | Partly fixed | `TestEveryChangedFileIsAccountedFor`, `TestValuesWithTheNameOfAServiceNeedAnApproval`. No fix is possible if the repository has neither the chart nor a deployer, and the fleet was not imported from Kubernetes. |
| K29 | Conditional fields and `lookup` are not reviewed (`conditional-template-is-not-reviewed`) | Fixed | Same test, and `TestEditBehindAHelperOrADependencyNeedsAnApproval` |
| K30 | The import ignores node selectors and volumes' zones, and pools share spares (`import-ignores-zone-and-pool-bounds`) | Partly fixed | `TestImportMarksAWorkloadThatIsBoundToItsZones`, `TestWorkloadsOfOnePoolShareItsRoom`. XF `overlapping-pools-count-room-twice`. |
| K31 | A short startup deadline is not simulated, and a pushed target shifts with a sidecar (`short-startup-deadline-is-not-simulated`, `pushed-target-keeps-old-capacity`) | Partly fixed | The first: `TestDiffTranslatesProbesAsTheKubeletRunsThem`. The second needs a target that agents push to a Kubernetes service: XF `pushed-target-shifts-with-sidecar`. |
| K32 | A pod escapes a stage's hold if the webhook dies (`reinstalled-chart-holds-no-pods`) | Fixed | `TestStagesUnderDisturbances` |
| K33 | A fleet-wide stage misses harm to one service (`stage-misses-harm-to-one-of-many-services`, `known-14`) | Partly fixed | The crash of a service's only host, among up to eleven such services: `TestCrashOfTheOnlyHostOfAServiceReversesAStageOfManyHosts`. XF for more services (`other-version-clears-one-host-crash`), and for its CPU: that attempt was undone, because it held an outage's fix. |
| K34 | A value that hangs hosts after their bake can complete (`hosts-lost-one-stage-later-pass`) | Partly fixed | `TestValueThatHangsHalfOfTheHostsAfterTheirBakeIsReversed`. A quarter of the hosts, or two, still pass. XF for up to half in one zone, which looks like its failure (`zone-loss-reverses-harmless-rollout`). |
| K35 | Without `desired_hosts`, evictions in the last stage pass (`last-evictions-equal-scale-down`) | No fix | They equal a scale-down. |
| K36 | An agent that loses its data in a stage escapes the CPU check (`erased-agent-passes-without-reload`) | Fixed | `TestRulesOfLateWrites` |
| K37 | A stalled recording rule, or a sum of ports, passes a stage (`stalled-rule-passes-stages`, `ended-port-passes-stages`) | Partly fixed | The rule: `TestRuleWhoseInputsHaveEndedIsNoEvidence`. XF for the sum: that attempt was undone, because it held an outage's fix (`fix-of-retry-storm-stalls`) and reversed a harmless value (`fewer-requests-reverse-harmless-rollout`). |
| K38 | A catch-up without its snapshot has no modelled effect or check of callers | Partly fixed | The callers: `TestCatchUpChecksItsCallersAfterItsSnapshotIsDeleted`. A change that no longer fits the recording has no modelled effect to allow, so the envelope alone bounds it. |
| K39 | A merged catch-up has one member's error limit, a revert releases a failed one's other members, and a second disconnection does not hold it (`catch-up-group-skips-longer-bake`) | Partly fixed | The limit: `TestCatchUpHasTheLowestErrorLimitOfItsRollouts`. The rest seems gone, only by reading. |
| K40 | An aborted rollout's values become defaults (`start-makes-aborted-value-default`, `adoption-makes-aborted-value-default`) | Fixed | `TestRulesOfVotes` |
| K41 | After an agent's data is erased, a revert nests a dotted name (`erased-agent-data-nests-dotted-name`) | Fixed | `TestRollbackRestoresADottedNameAfterTheAgentsDataWasErased` |
| K42 | A moved host that lost its agent's data keeps its previous service's values (`moved-host-with-erased-data-keeps-values`) | Fixed | The values show as drift, except secret ones: `TestHostThatMovesAndLosesItsAgentsDataShowsDrift` |
| K43 | A placeholder stays unquoted on a host that skipped two pushes (`catch-up-removes-quotes-of-placeholder`) | Fixed | `TestPlaceholderHasTheSameQuotesOnAHostWithAnOlderImage`. `TestAbsentHostGetsThePlaceholderQuotesOfTheStagedHosts` has a host that was away. |
| K44 | A revert appends a name that a host's image lacked, and order is no drift (`push-changes-order-of-mapping`) | Not reached | XF for the first |
| K45 | After a restore, an erased agent's lost write passes for an image's value (`lost-write-forgotten-with-agent-data`); a revert that ran at the migration counts for all hosts | Fixed | `TestErasedAgentThatReportsFirstAfterARestoreKeepsItsLostWrite`, `TestRevertThatRunsAtTheMigrationHasReachedOnlyItsHosts`. One host with that value must have kept its agent's data; otherwise nothing knows the write. |
| K46 | A revert misses a new host after a pure unset (`revert-leaves-new-host-without-unset-key`), and an empty mapping beside a dotted member | Partly fixed | The mapping: `TestRemovalOfTheLastMemberKeepsASectionThatWasEmpty`. The unset shows only for a key without a default: XF. |
| K47 | After a restore, a host that misses a revert keeps the value, as drift (`host-misses-revert-after-restore`) | Fixed | `TestHostThatMissesARevertAfterARestoreRollsBack` |
| K48 | A rollback also withdraws other running rollouts' values, unrehearsed (`rollback-withdraws-other-rollout`) | Partly fixed | One rollout that was rehearsed alone stays: `TestRollbackKeepsARunningRolloutThatWasRehearsedAlone`. All stay at a rehearsed revert: `TestRehearsedRevertKeepsTheRunningRolloutsOfItsHosts`. Keeping them otherwise gave unrehearsed configs. XF |
| K49 | A reverted key stays managed (`reverted-key-overwrites-new-host`); a host gets no zone value before a recording has its zone | Partly fixed | The first: `TestImageKeepsItsOwnValueOfARevertedKey`. XF `new-host-lacks-value-of-zone`. |
| K50 | `twin config export` omits zone and host values, so `--local` rehearses another config (`export-omits-zone-values`) | Fixed | `TestLocalRehearsalOfAnExportHasTheCommittedConfig`. No rehearsal of a person has the values of single hosts, so the export omits them. |
| K51 | A paused virtual machine applies on an expired permit (`known-32`) | No fix | Its expected failure was removed; the manual states the assumption. |
| K52 | A request that 0.3.0 served acts again if retried after the upgrade (`retry-across-upgrade-acts-twice`) | No fix | |
| K53 | A write error stays in `twin status` after the revert (`write-error-outlasts-revert`) | Fixed | `TestWriteErrorEndsWithTheRevertOfItsRollout` |
| K54 | Later edits are rehearsed on an admission that was never stored (`unstored-edit-refuses-its-correction`) | Partly fixed | `TestAnEditIsNotRehearsedOnOneThatWasNeverStored`, `TestReversedTemplateDoesNotCountForOtherChanges`. `TestAbortedTemplateCountsUnlessItWasNeverStored`. XF `refused-write-counts-until-recording`, `reversed-template-counts-beside-other-field`. |
| K55 | A restored server counts one halt's confirmations for the next (`halt-id-ignored-after-restore`) | Fixed | `TestAConfirmationEndsOnceItsHostHasDroppedTheHalt` |
| K56 | The console checks a rollout's state before an action's commit, not in it (`key-of-start-disables-expected-state`) | Fixed | `TestExpectedStateHoldsWithTheKeyOfAStart`, `TestAResumeChecksItsExpectedStateInItsOwnCommit` |
| K57 | Outcomes take retries for demand, blame the last rollout, ignore callers, and can stay `pending` (`retries-pass-as-demand`) | Partly fixed | Retries of recorded callers: `TestRetriesOfStableCallersAreNoDemand`. Of outside clients, from the completion on: `TestRetriesOfOutsideClientsSinceTheRolloutAreNoDemand`. XF for a later onset. Harm also names the earlier rollouts that may be its cause: `TestHarmAlsoNamesThePredecessorsThatTheBaselineLacks`. Callers and `pending` remain. |
| K58 | An explanation lacks the chain through two controllers (`explanation-lacks-joint-chain`) | Failed attempt | XF. For 0.6.0, naming a joint cause gained nothing. 54 of 55 new failures have the chain. The trace has no record of an overload that only deepens. |
| K59 | The import confuses a removed crashed host with a scale-down (`known-19`) | No fix | Both give the same series. `--up-query` with a lifecycle metric decides exactly. XF `removed-crashed-host-is-scale-down`. |
| K60 | The README, changelog and manual have stale figures and claims | Partly fixed | The README says which figures predate model version 8. Those of accuracy on small fleets and of the testbed are new. No test. |
| K61 | A worker can invent a verdict (`workers-are-trusted`) | Failed attempt | XF. One certificate can be every worker, so no second execution refutes it. |
| K62 | An agent can invent a halt, or false health (`halts-are-unsigned`) | Failed attempt | XF |
| K63 | A cut-off server accepts a revoked token for halts (`cut-off-server-accepts-revoked-token`) | No fix | XF |
| K64 | An unlisted machine reads the public values of the service that it names (`agent-reads-values-of-other-service`) | Failed attempt | XF. An honest one sends the same request. |
| K65 | Without its recording, a server trusts any agent's service (`lost-recording-blocks-revert`) | Fixed | `TestNoNewClaimIsTrustedWhileTheRecordingIsLost` |
| K66 | Only servers store certificate revocations (`restart-forgets-revocations`) | Partly fixed | Relays, workers and agents: `TestRevocationsOutlastARestartAndTheirSigner`. The CLI and browsers learn none. |
| K67 | A restore revives revoked credentials (`restore-revives-revoked-credentials`, `revoked-token-works-after-restore`) | Partly fixed | `TestRevocationsAfterTheBackupOutlastItsRestore`, `TestTokenThatWasRevokedAfterTheBackupIsRefusedBeforeARelayConnects`. For a backup without relays, or of 0.5.0, they work until a relay or a worker connects: XF `restore-without-relays-accepts-revoked-token`. |
| K68 | A script in an operator's console can create a token (`console-token-is-in-local-storage`) | Fixed | `TestNeitherAScriptNorTheCookieAloneHasTheToken` |
| K69 | A ledger or backup reveals all secrets, and a replay runs a snapshot's executable | Needs a feature | XF `ledger-reveals-secrets` |
| K70 | Restarting one of three servers while another is down stops the ledger (`known-23-restart-with-one-down`) | Failed attempt | XF |
| K71 | With an fsync above 1.5 s every request fails (`slow-fsync-no-leader`) | Fixed | `TestTimeoutGrowsAfterACallThatTheSameLeaderWasTooSlowFor` |
| K72 | A worker exceeds its memory limit (`worker-memory-limit-is-not-a-hard-bound`) | Partly fixed | The limit counts the executable and the derived snapshots: `TestCollectorLeavesRoomForTheExecutable`. XF for limits below about 250 MiB; at 40,000 hosts, 320 is exceeded too. |
| K73 | At 470,000 instances, latencies miss their targets and the queue grows | Partly fixed | [The measurements, and what remains](large-size.md) |
| K74 | Bursts under a failure, and fleet-wide changes, miss their latency targets | Partly fixed | [The measurements, and what remains](where-time-goes.md) |
| K75 | `gate.Step` takes up to 1.7 s at 40,000 hosts, and delays rollbacks | Partly fixed | [A step repeats less](push-costs.md), but a start or a revert still plans all hosts under the store's mutex. A service's summary is rebuilt whole, and a judge visits all hosts of its services. XF `fleet-wide-start-delays-rollbacks`. |
| K76 | Steady Kubernetes edits outdate a review for longer than kubectl retries (`steady-edits-outdate-review`) | Fixed | `TestOutdatedEditPrecedesLaterRelatedOnes` tests the queue, for rehearsals of up to 20 s. No steady stream has run against a cluster. The webhook's p99 was not measured again. |
| K77 | A rollout without pods refuses other edits (`orphaned-rollout-refuses-edits`) | Fixed | `TestAnotherEditAbortsAnOrphanedRollout` |
| K78 | A frozen worker delays short tasks, and contention multiplies replicates (`frozen-worker-delays-short-tasks`, `contention-multiplies-replicates`) | Failed attempt | XF for both |
| K79 | Higher priorities nearly starve a rehearsal, and a group has no checkpoint (`starved-verdict-blocks-urgent-rehearsal`) | Partly fixed | A starved rehearsal gets a tenth of a core: `TestStarvedRehearsalGetsAShareOfACore`. A predicted group still has no checkpoint, but is never a task's only attempt. A divided fleet's group never pauses a run. |
| K80 | Many halts exceed a frame, a full agent disk exits on a halt, `events.jsonl` is never rotated, and a failing webhook message blocks later ones | Fixed | `TestMessageOfAHostWithAnyNumberOfHaltsFitsIntoAFrame`, `TestHaltIsConfirmedOnAFullDiskAndLoggedOnceThereIsSpace`, `TestEventLogKeepsItsLatestEventsInTwoFiles`, `TestMessageThatKeepsFailingBlocksNoLaterOneAndIsRepeated` |
| K81 | A halt misses its 5 s while agents restart on a saturated CPU (`slow-restart-dials-every-relay`) | Partly fixed | [Handshakes get only spare CPU](connection-admission.md): `TestHandshakeWaitsForTheBacklogButNotForever`. The handshakes of the first links remain: XF `halt-waits-for-restarting-agents`. 12,000 were not measured again. |
| K82 | Under heavy load, halts took up to 12 s, and no rollout ended for 3 minutes | Not reproduced | It did not recur during [the work on large pushes](push-at-scale.md). |
| K83 | A server with an empty disk and no peers accepts no halt, and the console halts through one server (`known-32`) | Failed attempt | XF for the first |
| K84 | A halt that only agents hold can take 90 s to commit | Fixed | Already by e777860a: `TestHaltWithoutAMajoritySurvivesInTheAgentsAlone` |
| K85 | Reverse stages can exceed the budget and have no verdicts; new hosts are outside any budget (`known-29`, `known-30`, `known-31`) | No fix | Promise 3 states each of them. A rollback must work without a worker, and a budget would leave new hosts on their images. |
| K86 | A rollout ends while a disconnected host holds the other value (`known-9`) | No fix | |
| K87 | Chance makes harmless changes need an approval (`chance-requires-approval`) | Failed attempt | XF |
| K88 | A few improvements and harmless changes fail (`side-effect-blocks-improvement`, `chance-blocks-harmless-change`) | Not reached | Measured again, and the one harmless failure traced: XF `absolute-limit-blocks-harmless-change`. The oracle calls the blocked improvement harmful. |
| K89 | On busy fleets, 21% of versions need an approval (`fitted-envelope-fails-a-stage`) | Not reached | |
| K90 | Other load, a caller's outage or a scale-down reverses a harmless rollout (`sustained-machine-load-reverses-rollout`, `known-16`) | Failed attempt | XF for the first |
| K91 | After any restore, one host's drift refuses every revert (`old-disk-blocks-revert-after-any-restore`) | Fixed | `TestOldDiskBlocksNoRevertAfterAnEarlierRestore` |
| K92 | An incident's fix skips hosts that are behind, and can wait for `min_bake`; a halt withholds values; two zones cannot roll out one key (`incident-skips-hosts-that-are-behind`) | Partly fixed | The first: `TestIncidentRules`. `min_bake` and the halt are promises 3 and 4. XF `zones-share-lock-of-key`. |
| K93 | `order` is refused beside a key that was once removed (`catch-up-keeps-position-of-removed-name`) | Not reached | XF |
| K94 | Two examples' fixes fail, and one gets no suggestion (`backoff-fix-fails-on-some-recordings`, `slack-2022-fix-fails-zone-loss`, `no-suggested-probe-threshold`) | Failed attempt | XF for all |
| K95 | Only 14 of 20 ordinary pull requests pass without a person; a renamed ConfigMap fails an upgrade once (`pruned-configmap-breaks-reversal`) | Not reached | A webhook can only refuse the deletion or lose the ConfigMap. Helm's `resource-policy: keep` should avoid it; that was not run. XF `renamed-configmap-fails-upgrade`. |
| K96 | A service that can spare no host waits without a deadline (`known-25`); a rollout whose key becomes opaque stops | No fix | Either stage would break promise 3. The rollout names the cause, and can be reverted. |
| K97 | Lead: a catch-up's event named no rollout in seed 6 of `scripts/check-faults` | Not reproduced | Only by reading: in that workload a value lacks a rollout only if a start has made it the default, which K40 ended. The checker still reports such an event, and seed 6 was not rerun. |
| K98 | Leads: a revert restored a drifted value; a start made another zone's drift an override | Fixed | `TestStartKeepsTheDriftOfOtherZones`. A revert restores the drift that an approved start has saved, which the history now shows: `TestHistoryHasTheEditsThatAStartSaves`. |
| K99 | Leads: after two restores, a key stayed unset (`revert-unsets-adopted-member`), and a lost removal was no drift | Fixed | `TestRepeatedRestoresOfARandomHistoryLoseNoValue`. It showed the second only on hosts that were behind at the backup. |
| K100 | Lead: rehearsals on the conservative engine stayed unfinished (`conservative-rehearsals-stay-unfinished`) | Not reproduced | All 47 ended under faults on idle cores. On a saturated machine they take minutes. The one with a record was still computing. |
| K101 | Two golden digests changed without a traced cause (11539bba) | Fixed | No fault: 523d7ad4 reordered the interactions of a verdict on purpose. Its parent gives both old digests, and it gives both new ones. |
| K102 | Lead: other services' harmless edits hide harm near the margin; the benchmark has no bundles | Partly fixed | `TestAHarmfulChangeStaysBlockedBesideOtherEdits`, and the benchmark has bundles. An edit of over 64 services is still sampled. On a `busy` fleet, three of the four weakened protections fail for all services, and `drain_time: 0s` still passes. |
| K103 | The push simulator lacks dotted names and old disks, and judges no edited path or final file after a restore | Fixed | It judges edited paths, and `TestRestoreOfARandomHistoryChangesNoFile` final files. Two of five random histories have a dotted name, old data directories and old files. |
| K104 | Checkers were loosened after failures | Partly fixed | Six excuses are gone from `test/faults` and `test/gate`, and `restoresLeftover`, `hasStageForWrite`, `isReimage`, `isAwaitingStage` and `checkAppliedValues` are narrower. `hasFinalValues` still skips aborted rollouts, and the gate's hosts have no initial values. |
| K105 | Never tested: systemd, the image, a real kubelet, Argo and Flagger; secrets, clones and membership changes under faults (`weak-test-50`) | Not reached | |
| K106 | Leads: harmless rollouts reversed for "no evidence" behind a burst; a halt took 5.1 s after all servers restarted (`own-delay-counts-as-missing-evidence`) | Fixed | `TestSurveyDoesNotTimeOutWhileTheLeaderIsBehind`, `TestStageOutlastsItsTimeoutWhileItsHostsAreServedSlowly`. [The halt](connection-admission.md#measurements) now takes about a second. |
| K107 | Leads: an oversized decision is retried for ever; a caller loses its evidence; records are never deleted | Fixed | `TestOversizedStagesAndRollbacksAreDivided`, `TestCallerKeepsItsReportsForMoreRolloutsThanFitIntoAPresence`, `TestOnlyTheLatestPermitsOfRemainingHostsAreKept`, `TestExpiredStagesKeepOnlyTheirHosts`. The names of a stage's hosts stay as history. |
| K108 | Leads: a slow peer holds chunks; a large task fails on small workers; a preloading worker blocks a group; scans starve | Partly fixed | `TestPeerThatHoldsItsRequestsIsReplaced`, `TestTaskThatFitsOnlyALargeWorkerReachesIt`, `TestRetryDoesNotWaitForAWorkerThatStillLoads`, `TestStepOfAScanEndsUnderSustainedLoad`, `TestGroupDoesNotWaitForAMemberThatStillLoads`. A divided fleet without a further worker still waits for one that loads. |
| K109 | Leads: workers idled beside queued tasks; seven rehearsals timed out under load | Partly fixed | [The idle cores are fixed, and the repeated runs explained](repeated-controls.md#on-three-workers-of-two-cores). The timeouts were not reproduced on idle cores (`conservative-rehearsals-stay-unfinished`). |
| K110 | Leads: the inert push excuses restarts; bundles clear a load ramp; a return ignores `startup_time`; a pair stays bound to a pruned snapshot | Partly fixed | The first: `TestTheInertPushRestartsOnlyTheHostsThatTheChangeRestarts`. Parts address the second, but those bundles were not rerun. The third: `TestAReturnHasItsStartupTimeAfterAPushOfAShorterOne`. The fourth: `TestSharedPairOutlivesTheSnapshotOfItsFirstRequester`. |
| K111 | Leads: a failover timeout never resets; decisions on stale recordings; halts without an author; retried approvals; a late approval or `fit_rehearsal` | Fixed | `TestFailoverTimeoutStartsAgainAfterALongAttempt`, `TestADecisionOnAReplacedRecordingIsMadeAgain`, `TestAHaltKeepsItsAuthorIfARelaysReportCommitsFirst`, `TestEveryMutatingRouteBindsItsKeyAndActsOnce`, `TestAnApprovalNamesTheStateThatItHasRead`, `TestALateFitChangesNoEndedRehearsal` |
| K112 | Leads: a moved host keeps an unreported write; the sweep forgets an absent host; no judge watches hosts after a halt; a host that joins under a halt keeps its image | Partly fixed | The first: `TestRulesOfMoves`. The second: `TestHostCatchesUpAfterItsRecordWasRemoved`, with the XF `removed-record-makes-missed-values-drift` after a restore. The last is promise 4: no host writes under a halt. The third remains. |
| K113 | Leads: the previous version is no return after seven days; an owner cannot follow the incident guide; one unhealthy host stalls a small service | Partly fixed | `TestThePreviousVersionIsAReturnAfterAFortnightAndALaterFlag`, `TestAnOwnerFollowsTheIncidentGuideOverAManualFix`, `TestOneUnhealthyHostOfSixStallsNoRollout`. Fewer than six hosts still wait. |
| K114 | Leads: a resumed rollout overwrites a lost value; a revert waits silently on full disks; old rollouts cannot be halted; old importers are refused; the upgrade erases a new host's drift | Fixed | `TestRolloutsOfABackupOverwriteNoLostValue`, `TestRollbackMayUseMostOfTheReservedSpace`, `TestOmittedRolloutCanBeHaltedAndReverted`, `TestRevertIsRehearsedAndImportsContinueDuringARollingUpgrade`, `TestPushedValueOfAnImageIsNoOwnValue` |
| K115 | Leads: viewers read XML passwords; wrong checks of `sub` and `azp`; a queued start checks no owners; `"*"` misses a slash | Fixed | `TestCredentialsAreSecretByDefault`, `TestLongSubjectsAreDistinctCallers`, `TestAnInvalidIdentityTokenChangesNothing`, `TestAQueuedStartNeedsItsOwnersAndItsRecordingAtItsTurn`, `TestAConsentCoversOnlyTheShownRisksOfItsOwner` |
| K116 | Leads: `maxTrafficWeight` is ignored; a recording drops a running update; a restore locks a Deployment; Helm exits 0 after a reversal | Partly fixed | The first three: `TestNextStepFollowsTheController`, `TestRecordingBeforeTheFirstPodKeepsAnAdmittedEdit`, `TestStagesUnderDisturbances/restore`. XF `deployer-succeeds-after-reversal`. |
| K117 | Leads: a found value is shown as `pushed`; outcomes count reverted rollouts as completed; `hosts.csv` takes a misspelling for a service | Fixed | `TestFleetYAMLDecidesARevertedKeyOnceItIsReleased`, `TestHarmAfterACompletionNamesItsRollout`, `TestListSimilarNamesFindsTypingErrors`. A similar service in `hosts.csv` gets a warning, because both may exist. |
| K118 | A quick fit makes the ledger refuse an accepted submission (`fit-refuses-accepted-submission`) | Fixed | `TestRequestIDActsOncePerSubmitter` |

## New leads

Seen once or read in the code during the work on 0.6.0, and not reproduced unless the row says so. The reporters are models.

| Area | Lead | From |
|---|---|---|
| Access | Of the serial numbers that 0.5.0 issued, only an enrollment's latest identifies its key, for 48 hours. | Developer |
| Access | Each token's revocation signs the list for all relays again. | Tester |
| Access | By reading: a paused server delays a revocation by up to 20 s. No tester has raced the fixes of approvals and retries through leader changes and partitions. | Developer |
| Config files | Three flat names deep: reproduced as [a bug](bugs/deep-dotted-names-block-revert.md), XF. Not tried: `twin rollout show` lists the removal of a pushed dotted name that stays. | Tester, developer |
| Config files | An edit of only quotes or a tag is no drift, and the sample of 64 hosts for a new host's quotes can miss a narrow majority. | Developer |
| Config files | Adding a flat name again beside a prefix that has a value fails with "is not a mapping", and the rollout reverses. | Tester |
| Config files | With three nested logger names, a revert after an upgrade leaves values missing. With agents of 0.5.0, a push of a top-level prefix stalls, and later reverts leave drift. | Tester |
| Config files | By reading: an agent that crashes between storing and making a write of only a type records the wrong source. A revert can quote a value that 0.5.0 committed without styles, on a host whose image had it plain. | Developer |
| Config files | If a mapping becomes managed after a removal that hid its dotted names, the revert may lose them. The search of YAML types has no mixed releases, edits of quotes, zones, aborts or adoptions. | Developer |
| Console | A rollout's CPU row is tested only against a mock. No test covers a dialog's scroll position, a tiny percentage or the single notice. | Developer |
| Controllers | `twin controller check` passes a controller whose run on a future date exceeds a batch's timeout. | Developer |
| Kubernetes | The check of a stage's hold reaches only one of several API servers. | Developer |
| Kubernetes | While no replica of the controller runs, a scale-up gets only the old ReplicaSet's share, or waits. | Developer |
| Kubernetes | A restart of all pods reverses a harmless update if no old pod is left, where nothing tells it from a crash of the new template. Under a full quota, a replica may show `starting` instead of `start_blocked`. | Developer |
| Kubernetes | A Deployment may drop `replicas` for an autoscaler that never comes, and ungated objects count as applied. An automatic rollback is refused for lack of a review, and a reviewed one can fail on top of the admitted edits. | Developer |
| Kubernetes | After a restore with an old template that crashes, 14 pods remained for 8 replicas. | Tester |
| Kubernetes | The first step of Argo Rollouts may pause after a new recording, if its review needs an approval or a new fit. A Kubernetes fix during a long rollback was not tried. | Developer |
| Outcomes | By reading: once `prune --ended-rollouts` has deleted a rollout's recording, a new leader cannot continue its outcome unless the newest recording has the baseline. The prune must not keep it, because it also purges secrets. | Tester |
| Push | `TestEveryForwardStage…` failed once from seed 9111, and has passed 20 later runs. It does not read the further mix of an unconfirmed write. | Developer |
| Push | A rollout needs no stage if every connected host already has its values, although disconnected ones lack them. Those catch up in rehearsed stages. | Tester |
| Push | After all servers restart, one terminated host delays a start by 10 s. | Tester |
| Push | A host that was away across a push, its revert and an adoption keeps its old value, and shows no drift. | Tester |
| Push | A recording with the same `fleet.yaml` voids only one pass of a step. After an adoption that lacked hosts without agents, unrecorded new hosts get the value of `fleet.yaml` until a second adoption. | Developer |
| Restore | Reproduced: an agent of 0.5.0 or earlier to which the lost ledger had named no key sends the request of a new host, and gets the backup's config (XF `earlier-agent-without-keys-counts-as-new`). | Developer |
| Restore | With an agent of 0.5.0, a new host whose file is invalid at the agent's start still gets no committed config after a restore. | Developer |
| Restore | An agent's confirmation of the restore's halt can precede its report by seconds. An adoption in that time omits the host, whose drift shows later. | Tester, developer |
| Review | An ApplicationSet's `{{path}}` with values or patches needs an approval in every directory. | Developer |
| Review | The approvals for edits behind helpers and dependencies were not measured on public repositories. | Developer |
| Review | Reproduced: `helm install --set` in a pipeline's test makes an edit of a chart in a subdirectory need an approval (XF `review-asks-needless-approval`). | Tester |
| Scale | On 8 reserved cores, one further key on 40,000 hosts with 100 managed keys needed 13 and 21 s until its first stage, and 1.7 and 2.1 s for that stage. The targets are 15 and 2. Later stages of 100 keys spend about 10 s in `model.assignVariants`. | Developer |
| Scale | Reproduced: while 200,000 hosts first connect to a cluster on 2 cores, `/v1/status` takes up to 16 s (`status-waits-for-busy-store`). | Developer |
| Scale | Agents with idle CPUs redial at their timers' rate, and only Linux skips abandoned dials. `sortRequests` takes 4 to 11% of a relay. | Developer |
| Scheduling | Reference configs are not prewarmed, and an [old cluster](old-cluster.md) misses its cost target. Its burst, its ledger's growth and the size of its tasks were not measured. | Developer |
| Scheduling | A started speculative pair is not paused for a needed one. On 128 cores, the cap of `maySpeculate` seems to hold a fleet-wide change at about 60 pairs. | Developer |
| Scheduling | Workers with under about 25 GiB together execute a fleet-wide change's later controls again for the next one. | Developer |
| Scheduling | An incident's bakes, a fit at a stage, `rehearse --local` and `twin suggest` still try their steps in series. All probes of one scenario queue on its holders, and so do cones that end oversized. | Developer |
| Servers | A server was once unreachable for 60 s after a fault. After 17 kills, pauses and terminations, each answered within 0.7 s. | Tester |
| Servers | A test of agents with many halts failed once on a stalled disk write. | Developer |
| Stages | The CPU before an outage is unknown after a day, on a new or older agent, and for Kubernetes replicas. A costly fix of hosts that were all down then completes. | Developer |
| Stages | After errors at the full CPU, 34 of 500 simulated fixes with twice the CPU complete. The target is 25. | Developer |
| Stages | A fix that crashes less often than a bake lasts, or leaves a caller with the errors of the outage, can complete. | Tester |
| Stages | Hosts that join while a stage waits for its own CPU excess keep the failing value. A further stage for them [let more costly values complete](outage-two-baselines.md). | Developer |
| Stages | With a recording rule that the store does not list, a harmless stage takes 6 minutes, as does the fix of an outage that twin cannot see. | Developer |
| Stages | The failure of a zone that has over half of the earlier stages' hosts and no comparison host reverses a harmless rollout, as in 0.5.0. | Developer |
| Stages | On VictoriaMetrics, `errors default 0` leaves a host whose series ends with the apply without a sample while another host has that series. | Developer |
| Stages | After three recurring failures of a host's health check, a costly canary is held instead of reversed. A fix of saturation that also has a key for the hosts still waits. | Developer |
| Stages | On Google's traces, 7 and 3 of 100 harmless fixes reversed after a collapse and a lost quorum, and 8 to 11 doubled costs completed. Two causes were fixed since, without a new measurement. | Developer |
| Stages | With two of seven hosts dead for a long time, a harmless rollout reverses. | Tester |
| Stages | A caller with bursts of errors reverses a harmless rollout. An ended spike and a growing load in the last stage hold one. | Tester |
| Stages | By reading: a new leader or a further stage forgets the excess errors of a host that has become idle. | Developer |
| Tests | The fault checker's further live mix has no age bound, and no proof of an unconfirmed write. The ageing load replaces no host by one of another name. | Developer |
| Tests | One rule that a [pinned seed](pinned-seeds.md) found has no test that fails without it. | Developer |
| Tests | No search or fault plan has a storm of connections. One comparison of the [pools' trace](pool-trace.md) is neither tested nor shown redundant. | Developer |
| Tests | `TestAnAutoscalerNeedsTheTelemetryOfItsInputs` failed once at a load average above 200, when its controller passed the timeout of 10 s. | Developer |
| Tests | Only unit tests cover the hourly deletion of records, the rotation of `events.jsonl` and a stage's longer wait for confirmations. None covers a start's own new fit with teams, its storing of accepted calls, or the admission's use of `RetryQueue`. | Developer |
| Tests | No rolling upgrade has run with the last new fields of `Service` and `Rollout`, such as `AbortedBaselines` and `CPUBaselines`. | Developer |
| Verdicts | By reading: an upgrade of a controller that is a fix becomes no reference for later small steps. | Tester |
| Verdicts | Three edits, or two services of one edit, are no part, so further edits may hide their joint harm. | Developer |
| Verdicts | A modelled push near a version without CPU readings cancels that version's inferred cost. | Tester |
| Webhook | With 100 deferred messages and one more that always fails, no later message is delivered. | Tester |
