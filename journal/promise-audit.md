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

## Second audit, after the last product change

Another reader, who wrote neither product code nor the original harness, repeated the check on e4ef44a. The harness gained two
clients whose controllers are processes, compared with linked ones, and a fault that kills those processes. No check or limit changed.

### Results

A fault is one fault on one process. Each cluster has 4 workers, 2 relays and 220 hosts. Each row ran once, on commit e4ef44a.

| Runs | Faults | Requests | Verdicts compared | Of those, with process controllers | Stages | Halts | Slowest halt | Violations |
|---|---|---|---|---|---|---|---|---|
| 8, with 3 or 5 servers, on a shared 32-core machine at a load average of 90 | 1,732 | 152,462 | 15,576 | 895 | 948 | 577 | 1,838 ms | None |
| 14 machines, 3 servers | 66 | 36,373 | 5,204 | 389 | 442 | 130 | 245 ms | None |
| The same machines at the same time, 5 servers | 96 | 42,359 | 4,763 | 350 | 423 | 140 | 264 ms | None |

The separate machines had 21 power losses, which discard unsynced writes, and 21 partitions, 11 of them one way. Ten power losses
hit all servers at once. A control cluster on the same machines, built without the `fsync` of the ledger's write-ahead log, lost
acknowledged data in the first of them, and the checker reported that.

The first row is `scripts/check-faults 201`; it resumed 384 runs from checkpoints and killed 279 controller processes. Seeds 101 to
103 on 5c3e0ad (516 faults), and two runs of worker faults with process controllers (80 faults), also had no violation. The kernel
matched the sequential engine on 30,000 new random models, from seed 7,000,000.

### Promises that the manual gained since 7780b84

| Promise | Checked by |
|---|---|
| An agent's second stream opens within 3 s of its start | Only by reading. `halt-latency` enforces the 5 s from 1 s after an agent's restart, but no plan aims at a new agent whose first relay stalls. |
| A late task's worker is probed, and its tasks are duplicated | FrozenWorkerDelaysShortTasksByUnderHalfASecond; `determinism` after pauses |
| An idle cluster gives each control run a second holder | LossOfHolderDelaysNoLaterRehearsal |
| A machine sends a chunk at most twice, also with several trees | TreeBoundsUploadsAndDepth. The harness has only one tree. |
| Automatic partitions stay on the task's machine | Only by reading; the harness's runs are too short to be split automatically. |
| The verdicts of 0.1.0 open no gate | An upgrade from the 0.1.0 binary: refused under the default policy and under the old one. The gate does not compare model versions; the refusal follows from the changed scenario digests. |
| The revised `oscillation`, `cost` and placebo rules | ReversalsNeedASwingOfTwoHosts, RequestedHostsCostEvenWithoutSpares; `determinism` |
| A refusal retains no memory; purging the package keeps the data | Not checked by this audit |

### Findings

3. **One worker with an unwritable disk ended rehearsals with process controllers** as `incomplete`, although three workers were
   healthy: the failure to install the executable counted as permanent. No verdict was wrong. With `RLIMIT_FSIZE` at 0 on one worker
   before the snapshot's upload, 0 of 50 scenarios had a verdict before the fix (e4ef44a), and 50 after it. I found it by reading. The
   harness missed it in its one run of disk faults before the fix, probably because workers install the executables before such a fault.
4. The manual omitted that a controller's crash or hang ends a scenario after 3 failed attempts, not 12. Corrected.

Under continuous worker faults, one paced, failing verdict with process controllers took 15 attempts and 71 s. It was correct.
A wrong guess: that an idle cluster would repeat the control runs of a crashing controller forever, in search of a second holder.
It stopped after 80 process starts.

The harness's final reads have had one timeout each since 17ef88b, not one in total. That is looser in sum, but it is the documented
limit, a stall of 3 minutes, and every read is still made and checked. Accepted.

## After the last two fixes

The chunk cache's shutdown and a wrong rejoin in differential execution were fixed after the check above. The author of those fixes
ran the unchanged harness again (`scripts/check-faults 301`, at 96c6ad5): 8 new seeds, 17,147 verdicts, no violation.
The run on separate machines was not repeated.
