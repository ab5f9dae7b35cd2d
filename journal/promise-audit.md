# Promise audit

What the design and the manual promise, and what checks it. The author of this list and of the fault harness wrote no product
code. A name such as `gate` is a check of the [harness](fault-harness.md), on real processes under load. A test name, given
without its prefix, is a test by the code's author: I matched those by name, and did not review their assertions.

## The five promises

| Promise | Harness | Other tests |
|---|---|---|
| 1. Identical verdict and trace, also when workers crash | `determinism`: every verdict against a sequential run | RandomModelsMatchSequentialEngine, RandomDifferencesMatchFullRuns |
| 2. Saved only on a majority; never changed or lost | `linearizability`, `chunks` | FaultSchedules, MinorityAcknowledgesNothing |
| 3. Stages keep their budgets and need passing verdicts | `budget`, `gate`, `final-config` | SeededPushSchedulesAreSafeAndConverge, GateNamesWhatIsMissing |
| 4. Halts arrive within 5 s; cut-off agents stop | `halt-latency`, `halt`, `permit-expiry`, with 220 hosts | The same schedules; 40,000 agents only in a benchmark |
| 5. Overload queues or refuses; no partial pass | `false-pass`, `admission` | PartialRehearsalNeverPasses, AnIncompleteRunNeverPasses |

## Further promises

| Area | Promise | Checked by |
|---|---|---|
| Determinism | No dependence on engine, partitions, pacing or reuse | `determinism`, whose load draws all four |
| | Equal digests on amd64 and arm64 | GoldenDigests under qemu |
| | A change of behavior raises the model version | GoldenDigests, for traces and whole verdicts |
| | A replay verifies the digest | WrongDigestIsDetected |
| | Process controllers give the linked ones' verdicts; a nondeterministic one is quarantined; a dying one fails only the attempt | VerdictsAreEqualLinkedOrAsProcesses, NondeterministicControllerIsQuarantined, FaultyControllerIsNamedAndYieldsNoVerdict |
| | An unchanged replay sends no deviation; arithmetic sustains no failure | UnchangedReplaySendsNoMessage, DeviationsDecayInCallCycles (reviewed below) |
| Workers | Any worker may be killed, paused, cut off or wiped, the coordinator and its successor too | `determinism`, `progress`; the report counts resumed checkpoints |
| | A worker with stale work changes nothing | `determinism` and `linearizability` after pauses |
| | Failures are noticed within 2 s | SilentWorkerIsNoticedWithinTwoSeconds, in simulated time. The harness does not measure it. |
| | Cached chunks are verified; memory is limited; SIGTERM drains | Corrupt-disk and terminate faults; TaskOverTheMemoryLimitFailsAsRetryable |
| Ledger | Reads are linearizable; a cut-off server gives no old data | `linearizability`, with one reader pinned to each server |
| | A retry acts once | `linearizability`, `admission`, `reply` (finding 2) |
| | An old, empty or corrupt disk catches up before it votes or answers | The stale-majority and repeated-corruption plans (finding 1) |
| | A loss of all servers and f disks loses nothing | The outage-with-disk-loss plan, with SIGKILL; real power loss separately |
| | Available with f servers down | `progress` in the lasting-outage plan |
| | A full disk refuses uploads, then suspends; a failed write is not acknowledged | Full-disk and write-error faults |
| | Running rehearsals survive a leader change | `progress`: no fault may end one without an answer |
| | Snapshots survive wiping each server in turn | `chunks` in the rolling-erase plan |
| | A differing result raises an alarm, also in an audit | DifferentResultRaisesAlarmAndNeverOverwrites, AuditOnAnotherPartitioningRaisesAlarm |
| | Compaction, replacement, backup and restore | FaultSchedules, ReplaceReplicaAtNewAddress, ProcessesSurviveWipesAndTotalLoss |
| | A deletion removes no chunk of an acknowledged snapshot | UploadFailsIfConcurrentDeletionCollectsItsChunks. Harness runs end before the 30 minutes of collection. |
| Scheduling | A refusal has a retry time and no effect | `admission` |
| | Priorities, fairness, shared duplicates, throughput under overload | HigherPriorityRunsFirst, IdenticalRequestsShareOneExecution, OverloadRefusesOnlyTheFloodAndKeepsThroughput |
| | Exit code 0 only for a pass; `missing_required` is complete | `false-pass`, with the real CLI |
| Live push | Failed, unfinished, partial and stale rehearsals are refused, and so is a stage after the policy gained a scenario | `gate` |
| | Edited changes and scenarios that only share a name are refused | GateNamesWhatIsMissing |
| | Overlapping rollouts share budgets; rollbacks are budgeted | `budget`, but its rollouts never share a service; LedgerRefusesProposalsThatExceedABudget |
| | Changes that fail only together never both start | SecondOfTwoChangesThatFailTogetherNeverStarts |
| | Permits expire after 3 s, whatever the wall clock | `halt` in the stale-permits plan, `permit-expiry` |
| | A halt needs no majority; a resume clears only what it names; a revert only the reverse direction | `halt-latency` counts from the first attempt, committed or not; `halt` |
| | Percentages follow membership; bakes are never shortened; real configs are written atomically | PercentagesFollowAShrinkingService, PushKeepsItsBudgetsAndBakesAcrossALeaderCrash, RealAgentAppliesReloadsAndRestores |
| Security | Roles on every endpoint; revocation at once; renewal without restart; agents speak only for their hosts | EveryRouteEnforcesItsRole, RevocationTakesEffectOnEveryServerAtOnce, CertificateRenewalNeedsNoRestart, FuzzAgentSpeaksOnlyForItsHosts |
| Inputs | Errors name file, line and cause; digests ignore spelling; row order does not matter | BuildErrorsNameFileLineAndCause, ChangeDigestIgnoresSpelling, RowOrderDoesNotMatter |
| Manual | Commands, flags and metrics exist, and the marked examples run | DocumentedCommandsAndFlagsExist, DocumentedMetricsAreExported, DocumentedCommandsSucceed |

Speed, memory and accuracy targets are measured by benchmarks, and are not part of this audit.

## Findings

1. **Promise 2 was broken by one corrupt disk.** A replica lost the end of its manifest and one write-ahead log after a state
   transfer. It passed the gate without its state and answered from it, and in the end all five servers rejected valid tokens. My
   first guess, a damaged manifest tail alone, was wrong: Pebble detects that. [Fixed](ledger-storage.md#a-gap-in-the-writes). A
   script reproduced it in 3 of 3 runs before the fix and in 0 of 3 after. The repeated-corruption plan, added for it, hit it
   within 128 corruptions before the fix, and not in 160 after.
2. **A retried snapshot deletion answered `not_found`** after its first attempt had succeeded, in 2 of 16 runs. Fixed.

## Reviews of changed tests

**DeviationsDecayInCallCycles**, limit raised from 36 to 48 ticks: not as strict. The decay takes 37 ticks, and wrong damping
factors of 0.91 and 0.92 take 44 and 48, so both passed. The limit is now 38.

**The worker's real-process tests**, given a busier scenario and a wait for the control runs: the old test was wrong, and the new
one is as strict. With the old scenario, the paced run ended before the test had injected its faults (3 of 3 tests, on the planted build
below). No assertion, fault or limit changed. They miss the planted bug that drops a checkpoint's crossing events (0 of 6); the
harness detects it, and also covers faults while control runs are being stored.

## Review of the checker's reverse-stage limit

After a failure, the checker's limit for reverse stages changed from the plan's budgets in order to the largest forward budget
reached. A second reader, who had not written that change, accepted it: the stock pusher and the rehearsed `rollback` scenario
already used that rule, no reverse stage exceeds a budget that the rollout had reached, and the policy limits are checked as before.
