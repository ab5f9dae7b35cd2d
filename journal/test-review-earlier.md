# Review of the tests that changed after bc927a7

[The next review](test-review.md) covers the changes after 4005ffa1.

The redesign replaced or loosened many tests, often in the commit that changed the behavior. A model that wrote none of that code compared
them with bc927a7, and asked of each whether it still fails when its purpose is violated. It also listed every test name that had disappeared.

## Too weak, and fixed

| Test | Finding | Fix |
|---|---|---|
| Accuracy: 43 templates labelled by construction became 18 changes labelled by the oracle | The oracle shares the model and the scenarios with the rule. If a scenario stopped exposing a harm, both would call it harmless. | `TestConstructedChangesGetTheirVerdicts` has 22 harmful and 16 harmless changes. One first label was wrong: a longer restart backoff does prolong the outage of a service that a scenario crashes. |
| `slack-2021`: the chain lost `autoscaler.scale_down` | The test hid a fault. The report blamed the scale-up that answered the overload, and never named the scale-down that caused it. | An overload follows a scale-down until the removed hosts are replaced, and that chain is listed first. |
| `slack-2022`: another service, and no chain | The original violation in `vitess` still occurs. | It is expected again. Every incident now expects a chain. |
| `TestInvalidRunSpecIsRejected`, `TestDrawBelowIsUniformOverConsecutiveArguments` | Deleted, although their code remains | Restored |

## As strict as needed

| Test | Reason |
|---|---|
| `TestDeepHealthCheckFailsWithCallee`: no restart under the circuit breaker became exactly 4, and 4 more at its reset | The counts are exact, and follow from 40% of 12 hosts, since each host has its own probe phase. |
| `ingress-nginx-5671`: the fix's threshold rose from 8 to 12 | The fleet has 9, so 8 was a stricter probe, which `changed-false-health` blocks. |
| `google-cloud-2025` needs no controller | Supervisors now restart exited processes. The test still demands a failure with each controller frozen. |
| `buildkite-2016`: no `repair.reimage` in the chain | Ablation still requires repair. |
| Planted incidents set `platform.max_repairing` | It is the value of `azure-2012`'s own fleet. |
| 2% more CPU on a saturated service must fail; a lower autoscaler target passes; a leak's test uses 1 h instead of 2 h | The first is stricter, and the second is a documented rule. A leak of 4 h is among the constructed changes. |
| `TestAnIncompleteRunNeverPasses` | `TestARunThatFailsOrPanicsYieldsNoVerdict` covers its removed cases, and the event budget is gone. |
| `TestNextWindowFetchesOnlyItsNewChunks`: 20% instead of 10% | It also requires that each chunk is fetched exactly once. |
| The slow-start loop is traced for over 3 steps instead of 6 | That still closes the loop. |
| Mechanism bounds: 17 hosts instead of 18, 0.48 instead of 0.499 errors, a last message 50 s later | They moved with the formulas, and stay far from the value without the mechanism. |
| The fault checker's `final-config` lets a host lag behind an ended rollout | The host must be named and must converge in 15 s. Six checker tests and a planted bug cover that. Its condition "a fault explains it" is weak, because any fault of a server or relay counts. |
| A recorded failure is repaired at 660 s instead of 650 s; prewarmed controls are counted apart; a short run does not reduce a long run's cores | The expectations are still exact. |
| The budget checker ends a stage 100 ms before its release | Proposal times do not order the log. A bake is far longer, so a real overlap still shows, and a last stage now counts until its rollout's end. |
| The oracle tolerates 1e-9 above one margin; golden digests hash decoded records | Neither hides a change of behavior. |
| The sequential test's examples | They are stricter: 0.95 and 1.05 margins instead of 0.7 and 1.2. |

## The later changes to the kernel, the scheduler and the step

A second review, also by a model that wrote none of the changes, compared these tests with 9239e2a. It executed the first two rows' checks, and read the others.

| Test | As strict? | Evidence |
|---|---|---|
| The planted bug `checkpoint-drops-events` gets 20 rounds instead of 4 | **The harness is weaker; the suite is not** | Four rounds had found the bug in only 2 of its author's 4 runs, so each kill now tests less. The expected violation is the same. With that bug planted, `TestRandomRunsMatchTheSequentialEngine` failed at seed 1 in 3 of 3 runs, and it passes without it. |
| Golden digests hash decoded records, and were regenerated | Yes | f9835b2, the last commit with the old encoding, passes the test and the file of 3f7ae4a. So the regeneration hid no change of behavior by the encoding. |
| The checkpoint store's test became `TestStaleCoordinatorCannotSetARunBack` and `TestSegmentStoreKeeps...` | Yes | All three assertions remain: the latest step, the size limit, and space after a deletion. |
| `TestRunStartsAgainIfItsCheckpointIsInvalidOrLost` | Stricter | It adds lost parts. |
| Placement of lost shards | Yes | It is still exact, and only lost shards move. The removed case is in the first placement's test. |
| `TestOnlyARunWithMuchTimeLeftIsSpread` | Yes, for the new rule | Each of the five cases has a successor with the same expected decision, and three more forbid spreading. |
| `TestFrequentCheckpointsDoNotForceLockstep` allows twice the rounds | New | The limit was set after its author measured 1.7 times. The old design's 8.6 is far above it. |
| `TestOpenPartFetchesOnlyItsRanges` and the test of `filemap` | Deleted with their code | Their successors compare every seventh sample of all services instead of one, and keep the checks of a mapping's lifetime. A missing directory now means the heap, not an error. |
| Fuzz tests of frames, checkpoints and segments | Stricter | 9239e2a had none in those packages. |
| `TestEachBatchOfPairsTakesTheTimeOfOneRun` | For replicates | Their count of 8 and both time limits remain. It no longer counts the prewarmed controls. |
| `TestLongRunsShareIdleCoresEqually` | Yes, for the new rule | It has exact shares beside a short run and beside a long one. |
| The derived fleet's test stores the change's own controls | Yes | It still compares every verdict with that of full runs. |
| `InvalidateLanes` and `CheckSkippedCalls` | Stricter | They cover the new shortcuts too. |
| `BenchmarkBurst` has other costs | No test | Its earlier figures are not comparable. |

## Gaps that remained at a6dcb8e

`bugs/weak-test-39.md` to `bugs/weak-test-51.md` say what became of each.

- The planted incidents excuse the `slack-2022` fix in `push-during-zone-loss`, and `ingress-nginx-5671` expects no suggested value. Both record limits of the product.
- The recall of scans is measured with another planting than before, so the two figures are not comparable.
- No unit test sends a batch of an earlier attempt. Links now belong to one attempt.
- `TestSaturatedPushQueue...` no longer limits the replicates of a harmless change. Only the burst benchmark would show that cost.
- No fault plan forces a checkpoint with a batch in transit, so finding `checkpoint-drops-events` on a cluster depends on chance. The review did not repeat its 20 rounds.

## Agents that measured the test machine

`TestHostThatMissesARevertAndTwoRolloutsReloadsOnce` failed once on two cores. Another program raised the machine's load during a bake, the test's agents measured the whole
machine, and their rollout was reversed for 2.6 times the CPU. The agents of `test/gate` and `test/livepush` now get a constant `--cgroup`. No assertion changed,
and the testbed still measures real CPU. This change has had no second reader.

## A second reading of the first fixes after a6dcb8e

A model that wrote none of the changes read the edits of twelve test files in ff9ace8..4153bce, and mutated the product where in doubt. Its patches restore these four:

| Test | How it was weaker |
|---|---|
| `TestWebhookSendsTheCredentialsOfItsURLAndAStableID` | It passed with the original bug. |
| `TestHostFilesFollowAnIndependentModel` | It passed when catch-ups were merged needlessly. |
| Two tests of `membership_test.go` | They had lost inputs. One old expectation was wrong; that input needs an approval. |
| `scripts/check-faults` | Process pushers and log compaction replaced six seeds' workloads. They are now further runs. |

## The changes after bef07d70

A model that wrote none of them read every changed expectation, and removed the product's rule where it was in doubt.

### Weaker, and repaired

| Test | How it was weaker | Repair |
|---|---|---|
| The fault checker's inert values (e1002071) | It excused the value of any rollout that ever completed, so a stage could again omit a rehearsed host of an inert change. | The rollout must have completed before the stage. A new defect case passed the old checker. One run with real agents and 144 stages has no violation. |
| The simulator's "a halted stage yields to a rollback" (seed 440077) | The manual has that rule, and only a rollback's write is excused. But an incident's stage counted as halted under a halt from which it is exempt. | It no longer does. |
| `TestCrashContainmentDoesNotAssumeTheEnvelope`, 12 s to 17 s | Since 911d1c64 it passed with the envelope in the crashing change. | A boot of 2 minutes times 4 fails without the rule. |
| The scheduler's `TestRandomFaults`, 2 s more for each prewarmed control | Any other task got that time too. | After the old 30 s, only prewarming may remain. |
| The outcomes test without calls | Its 2,992 of 3,000 were for a fleet in which no callee can hide an error, and the manual did not say so. | A test with calls and errors in a fifth of the services finds 535 of 567. The manual has both. |
| The simulator's cases with `isUnchecked` | The checker's violation no longer failed two older cases of `TestRules`, although they had none. | They have lost the flag. Of the cases without a migration, only the new test of dotted names keeps it. |
| `TestGate`: at least one admission in the history, instead of exactly one | The API server may ask twice, so the old count was wrong there. Nothing else counted. | `test/review` requires one event for one request. |

### Right for the new behavior

| Test | Reason |
|---|---|
| The simulator's writes of incidents under halts | Only the keys of an incident that named the halt, never after a restore, and no value of another running rollout. Its rollback may change other keys, as that of a revert may. The halt of an alarm had no test, and now has one. |
| Its early values of controllers | Only for an incident of controller keys that has a stage. The file must still be a rehearsed config. |
| Its steps that are rehearsed side by side | The mix must have each write of the earlier stage. Two new checks make it stricter: no value without a stage, and exactly the rehearsed hosts. |
| Its images with a staged value, and released values after a move | Each excuses one leaf that the product cannot tell from the host's own. The first counts every earlier stage of the host, which is slightly wide. |
| Its empty mapping that gets a first member | Only for the lifetime of a permit after the path became managed. |
| The fault checker's rollback during a rehearsal | The stage has its verdicts, and the manual repeats a rehearsal only once. The window starts at the previous stage's release, so it is wide after a long halt. It did not occur in the run above. |
| `TestAnEnvelopeThatIsTooNarrow...`, 85% to 90% of CPU | Four hosts now measure 1.04, for which 85% in a surge of 1.1 has room. `TestStagesEnforceTheNarrowestEnvelope` shows the detection, but allows the reversal of 15% of harmless versions. |
| The synthetic harm of wide changes | Harm within a cone fails without further exact pairs, as the manual says. "An accident in each boundary" now passes only if it comes from outside the cone; the other case blocks. |
| `TestOnlyARunWithMuchTimeLeftIsSpread`, `TestSlowRunMovesToIdlePeers` | Deleted with their rule. The scheduler's tests of groups pin when a run gets peers and when it does not, and the worker's that the result is the same. `TestBisectionWaitsForNoScenarioAfterAFailure` came and went with its rule. |
| `TestGate/recording` states `cpu_cost`; fixed times and a policy of any age | The edit is still refused on the overloaded recording, and admitted on the next. The stated startup factor was dropped because it was at a margin, and kubectl's retry is no longer exercised there. |
| Golden digests of the pools and of `slow-start` | The model of this version changed. 11539bba names no commit as the cause of its two digests. |

### As strict or stricter

The divided fleet's test has exact event counts. The frozen worker's limit with a backlog fell from 800 to 500 ms, and the case without one keeps its limit and has the expected failure.
`TestNoReuseRehearsalsShareNothing` counts attempts instead of messages. Two expected failures of `test/review` became assertions, and the migration's test omits no key any more.

## The push core's switch

The same model mapped the names that 5bbaea3b has and the switch removed, by their names and, where in doubt, by their bodies.

| Removed tests | Successors |
|---|---|
| The ledger's `version3_*`, `released_log` and `rollout_*` | The frozen transcripts, the recorded histories, `test/gate/upgrade_*`, `variants_test.go` and `push_decision_test.go` |
| Its `push_model*` and `push_schedule` | The random histories of `test/pushsim`, and the property test of `test/gate` |
| Its `push_adopt`, `behind`, `catchup`, `disk`, `missed`, `reconcile`, `revert_order` and `zone*` | `TestPastBugs`, `TestRules` and the checker's rules on each write. Corrections, merged catch-ups and locks of single zones are deleted mechanisms. |
| Its `push_join_*`, `image_secret*`, `late_halt` and `stranded` | Accepted losses: nothing is inferred from an image, and a host that lacks a halted value gets nothing. `unrehearsed_config_test.go` pins them. |
| Its `push_exclusion` and `unverified` | `permit/trust_test.go`, `secret_certificate_test.go` and the checker's secrets, **except for a secret within a text** |
| Its `push_restore` | `restore_revert_test.go` and four past bugs. The checker judges no final file after a restore, so five cases were ported. |
| The planner's catch-ups, losses and unwritable hosts | `test/stagesim`, and the past bugs of failed catch-ups |
| `push/mix` and the server's inverses | `control_test.go`, `measurement_test.go`, `recorded_test.go` and `revert_test.go` |
| A catch-up under an alarm on its rollout's change | None: a catch-up now has its own change and verdicts. |

The port of `TestRevertGivesOtherHostsSecretsOnlyToAVerifiedHost` failed, and showed [a leak](bugs/captured-secret-text-reaches-unverified-hosts.md), which is fixed. These successors are new too:

| Harm | Test | Without its rule |
|---|---|---|
| A stage loses its share too early, or keeps it too long: to a rollback, under a halt, when it is superseded, to an incident | `TestRulesOfShares` | Each fails |
| Rollouts to zones exceed the zone's or the service's limit | The same | Both fail |
| A catch-up has the shorter of two bakes | The same | Fails |
| A revert loses or overwrites a write that a restore has lost | `TestRulesOfLostWrites` | Not tried |
| A proposer ends a halt or a revert by superseding it | `TestProposerSupersedesNoHaltedOrRevertingRollout` | Fails |
| A stage starts after an alarm | `TestDeterminismAlarmStopsTheNextForwardStage` | Passes with one of its two checks removed, because the verdicts are then suspect too |
| A stage starts after a quarantine | `TestRunningUpgradeStopsAtTheQuarantineOfItsController` | Fails for the missing cause; no stage started then either |
| A halt by the gate loses its cause | `TestCauseOfAHaltByTheGateStaysUntilTheResume` | Fails |
| The platform adopts a minority's value | `TestPlatformAdoptsOnlyTheValueOfMostHosts` | Fails |
| A revert's history lacks the halt that it overrode | `TestHistoryOfARevertHasTheHaltThatItOverrode` | Not tried |

`push/mix` has no goroutine, lock or atomic, and the race step still covers its callers in `cluster/server` and whole rehearsals in `cluster/worker`. Its exclusion loses nothing of its own code. Under the race detector, its tests did not end within 7 minutes on two busy cores.
The wait in `pinned_history_test.go` only keeps the recording's end within the server's tolerance. Both assertions are unchanged.

### The audit of a loaded cluster

Six runs of `history/audit`, on the seeds 101 to 106 and a saturated machine: two passed the proposed replacement. No failure broke a promise.

| Failure | Runs | Cause |
|---|---|---|
| A revert without a `reverted` event | 3 | It withdrew a queued start, which ends as `aborted`. The checker predates that. |
| A rollback withdraws a value 5 ms after its completion | 106 | Its stage began before that. The replacement looks only at the time of the write. |
| Three unfinished rehearsals | 106 | The load ends without waiting for them. One ran on the conservative engine and two waited behind it; such rehearsals took up to 102 s. A stall is not excluded. |
| A revert gives a host no value, although one is committed | 106 | The product, by its documented rule. The host was behind, and so happened to hold the `unset` of a later rollout, whose abort made that its override. It then no longer counts as behind. |

The replacement is too wide in two ways: it excuses a withdrawal by a stage that began up to 3 s after an abort, and a completing rollout's own reverse write. This version closes both and follows the first two rows.
It passes the first five records, and its self-test detects all 11 corruptions.

```python
# In list_allowed_values:
is_withdrawn = last_apply and any(a["host"] == host and a["direction"] == "reverse" and a["rollout"] not in ("", rollout_id) and last_apply["at"] < a["at"] and self.stages[a["rollout"]][a["stage"]]["at"] <= at and self.get_state(rollout_id, self.stages[a["rollout"]][a["stage"]]["at"])[0] in (None, "started") for a in self.applies)
# In check_value_spread:
if any(a["host"] == host and a["direction"] == "reverse" and a["rollout"] not in ("", rollout_id) and event["at"] - PERMIT_SECONDS < a["at"] < event["at"] for a in self.applies): continue
# In check_requests, before the assertion history-complete:
if action == "reverted" and r["reply"]["status"] == "aborted" and self.get_state(subject, r["time"])[0] == "aborted" and not any(e["action"] == "started" for e in self.events_by_rollout[subject]): continue
```

## The hang of a control

`TestHangOfAControlIsNotAwaitedForEachChange` failed once in seven runs. The manual shortens the timeout after two changes have hung, but the test rehearsed one, and relied on the prewarming as the other.
A rehearsal now pauses the prewarming, so that need not hang twice. The test rehearses two changes first; its limit of 19 s is unchanged.

## The fault checker before 0.5.0

A model that wrote none of the product made these changes. They have had no second reader.

| Check | Change | Evidence |
|---|---|---|
| A rollback during a stage's rehearsal | Stricter. The window began at the previous stage's release. It now begins after each earlier halt, and at most 5 s without a server's fault before the mix was submitted. It cannot require a repeated rehearsal, because only a rollback's start causes one, and not its later stages. | Two cases of `TestOnlyARollbackAfterItsPlanning...` pass the old checker. |
| `final-config` | Weaker in one case, in which it was wrong. After an empty disk and then an old one, an agent has its earlier disk ID and an empty file. That is drift, so the host need not catch up, but the rollout must name it. | Three violations of `4-short-log` were this, and each host was named. `TestOnlyAnOldDirectory...` has three similar histories that still fail. |
| `TestEveryForwardStage...` | Weaker in one case: it excuses a value that a reverse stage withdrew after the step became due, and after its last halt. The manual does not rehearse the mixes during a rollback. | Seed 13 had such a stage 0.1 s before the forward one. |

The same model read the replacement of `TestAFittedVersionPassesOnTheHostsOfEachStage`, which has another fleet. It is stricter, because it needs a completion on real processes. The old fleet's version completes too, without a narrower envelope.
