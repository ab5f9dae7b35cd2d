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

## Third audit, after the work on many machines

A third reader, who wrote no product code, checked the 11,000 lines that followed 311e6e8. The harness gained a client, a plan and a
planted bug for [paths that it did not reach](fault-harness.md#reaching-delegated-runs). No check or limit changed.

Each row ran once, on commit bab47c3, which follows the fixes below. A fault is one fault on one process.

| Runs | Faults | Requests | Verdicts compared | Failed delegated runs | Stages | Halts | Slowest halt | Violations |
|---|---|---|---|---|---|---|---|---|
| 8, `scripts/check-faults 501`, on a shared 32-core machine | 1,621 | 199,960 | 18,588 | 55 | 1,140 | 610 | 1,597 ms | None |
| 16 machines, 3 servers and 6 workers | 87 | 42,764 | 5,026 | 27 | 409 | 132 | 26 ms | None |
| The same machines at the same time, 5 servers | 104 | 49,400 | 5,293 | 57 | 490 | 118 | 12 ms | None |

The separate machines had 17 power losses and 12 partitions, 5 of them one way. Seven power losses hit all servers at once, and two
all workers. Their workers executed 3,917 delegated runs, and 43 downloads failed during an upload. A control cluster without the
ledger's `fsync` again lost acknowledged data in the first power loss, and the checker reported that.

| Further check, on the product code of ea17a7b | Cases | Differences or violations |
|---|---|---|
| `scripts/check-faults 421 4` | 870 faults, 9,141 verdicts | None |
| The harness on a build with the race detector | 115 faults, 930 verdicts | None |
| Trace digests of the 311e6e8 binary against the new one, and the new one's differential verdicts against its sequential ones | 5,000, on 20 new fleets of up to 2,700 hosts | None |
| Time Warp, and differential execution, against the sequential engine, from seed 9,000,000 | 30,000 models each | None |
| DelegationNeverChangesAVerdict; VerdictsDoNotDependOnReuseOrEngine | 10,000; 4,700 | None |
| The model's three invariants; packing and stored summaries | 4,000 each; 3,000 each | None |
| The ledger's FaultSchedules, from seed 9,000,000 | 500 per replica count | None |

A first attempt at 10,000 cases of VerdictsDoNotDependOnReuseOrEngine exceeded my timeout of 20 minutes; a case takes 0.2 s.

### New and changed promises

| Promise | Checked by |
|---|---|
| A delegated run gives the verdict of a serial execution, also if its worker fails | `determinism`, `progress`; DelegationNeverChangesAVerdict |
| A lost task releases its leases; a saturated cluster starts no speculative run | LostTaskReleasesItsLeasesAndRestartsWithItsReplicates, DemandsGetOnlyCoresThatNoTaskTakes; `progress` |
| Each verdict of a batch is saved, confirmed or refused by itself | `linearizability`, with small batches; BatchNeverOverwritesAndRefusesReportsSeparately |
| The cache of absent keys changes no answer | `linearizability` across state transfers; AnticipatedKeysNeverChangeALookup |
| Sessions survive leader changes, and repeat a result until it is acknowledged | `progress`, `linearizability` |
| Standby workers skip heartbeats; the save window follows the ledger's rate | OnlyStandbyWorkersOfABusyLeaderSkipHeartbeats, SaveWindowFollowsTheRateOfTheLedger. The harness stays far below those rates. |
| A download during the upload weakens no acknowledgement, and an abandoned one ends | `chunks`. After an announcement without an upload, the workers gave up in 8 s. |
| A failed parent costs only time; a chunk that was not yet written is fetched again | `progress` and `determinism`, with four different trees only on separate machines. The 1.75 s were not measured. |
| Both snapshot formats give the same traces, and the optimizations change none | The comparison with the old binary; FormatVersion1OpensWithItsIdentity |
| The verdict rule of model version 3 is deterministic | `determinism`. Its accuracy is not part of this audit. |
| Halts arrive with alternating heartbeats and deferred confirmations | `halt-latency`, `halt`, `permit-expiry`. The 1.5 s until a confirmation shows were not measured. |
| Old and new agents and relays work together | Old agents connected to a new relay, and 220 new ones confirmed a halt through old relays. |

### Upgrade from 311e6e8

The old binary stored snapshots, five rehearsals, an unfinished one, a running and a halted rollout, and a backup. After the
changelog's steps, the five documents with their 250 verdicts, the snapshot list and the policy were unchanged, and the halt was
in force. The old backup restored with the new binary, and the old binary explained and replayed a verdict from the new servers.

### Findings

5. **Verdicts of model version 2 opened the gate**, although the changelog said that they open none. The gate compared no model
   version, and this time no scenario digest had changed. Fixed in bab47c3: the same start now exits with 1. A rollout under
   way still continues on its old verdicts, and can be reverted; the changelog now says that it continues.
6. **The manual and the changelog disagreed about upgrades.** With servers restarted one at a time, as the manual said, and one new
   worker, the remaining old server exited at the first verdict batch, and again at every start. It recovered with the new binary.
   The manual now defers to the changelog.
7. **This audit missed a deadlock** between two tasks that share a placebo on one core. I had read that code, and the harness never
   stalled. Another reader found and fixed it (6a9d70c). TasksThatShareAPlaceboFinishOnOneCore passes with the fix, and had not ended
   after 25 s without it. Four concurrent fleet-wide changes on one real worker did not reproduce it, so only that test covers it.

### Reviews of changed tests

| Test | Change | As strict? |
|---|---|---|
| OpenReturnsWhatNewStored | 4,000 hosts, not 16,000, and a service name that ends a range | Yes: it still requires two ranges. It also passes with 16,000. |
| TreesBoundUploadsAndDepth | Eight quarters of a snapshot, not two snapshots; depth 5, not 6 | Stricter |
| WorkersDoNotOversubscribeTheirMachine | One task on a one-core machine, not two; also two cores | Stricter |
| WorkersBeyondTheirMachinesMemoryGetNeitherTasksNorAutomaticPartitions | Two cores, not one | Yes. With one, the new rule would hide the memory rule. |
| TasksWaitForAStalledLedger, StateDeterminesBehavior | A renamed limit of 256; a further assertion | Yes; stricter |
| Three tests of delegated replicates | Replaced by tests of delegated runs | Yes for verdicts and errors. None now checks that `stats.runs` counts delegated runs. |
| HaltIsSentAtOnceAndItsResumeWithTheNextHeartbeat | The resume itself answers the heartbeat | Yes: the count is still exact. |
| Two tests of allowances | Replaced with the rule | They test model version 3, which dismisses more on purpose. |

One fix followed this audit: the limit on JSON nesting in workers' results. Its author ran the unchanged harness again
(`scripts/check-faults 601`, at a188829): 17,900 verdicts, no violation.

## Review of the faster model

A separate review of the changes to `internal/model` and `internal/prefetch` from 311e6e8 to 3a8ed1f found no defect.

| Check | Result |
|---|---|
| 13,600 random runs on both commits, with unequal capacities; 1,000 of them with services of up to 9,000 hosts | Equal digests and records |
| Four local rehearsals under the race detector and its pointer checks, differential and on three partitions | No report |
| Coverage | No test of the package had a service of over 838 hosts, whose samples are 64 bits wide. One was added. |

The changed relay test was slightly weaker than the table above says: nothing asserted any longer that a heartbeat's answer is empty.
`TestUnreadHeartbeatAnswersDoNotAccumulate` now does, and `TestStatisticsCountDelegatedRuns` checks `stats.runs`.

## Fourth audit, after the mesh and model version 4

A fourth reader, who wrote no product code, checked the changes from 3a8ed1f to a36f56c. The harness, its checks and its limits are unchanged.

| Runs | Faults | Requests | Verdicts compared | Stages | Halts | Slowest halt | Violations |
|---|---|---|---|---|---|---|---|
| 8, `scripts/check-faults 701`, on fa50aaa and 10 shared cores | 1,803 | 148,328 | 11,418 | 879 | 570 | 1,325 ms | **One**, finding 8 |
| The same seeds after the fixes, on a36f56c | 1,652 | 178,294 | 17,363 | 1,034 | 631 | 1,001 ms | None |
| 16 machines, 3 servers and 6 workers, on a36f56c | 81 | 37,516 | 4,238 | 390 | 122 | 88 ms | None |
| The same machines at the same time, 5 servers | 98 | 42,557 | 4,488 | 434 | 115 | 86 ms | None |

The separate machines had 17 power losses, 7 of them of all servers, and 11 partitions, 4 of them one way. A control cluster without
the ledger's `fsync` lost acknowledged data, and the checker reported that.

| New or changed promise | Check, on fa50aaa | Result |
|---|---|---|
| The verdict rule is deterministic | Fleet-wide `set` changes and lists of 12 services, on fleets of 26, 70 and 1,050 services: local and on a cluster, three engines, with and without reuse, delegated, on derived snapshots, with 267 worker kills | 1,686 equal verdicts; 18 explanations and 65 replays succeeded |
| So are the runs with a delayed push or extra CPU | The new VariedReplicatesDoNotDependOnReuseOrEngine | 1,800 equal pairs of runs |
| A failure during a download costs only time | Eight workers on five loopback addresses. Halfway through an upload, workers were killed, paused or added, a server was wiped, killed or paused, or the client stopped for 40 s. Repeated on a36f56c. | Equal verdicts within 2 s. The abandoned downloads ended after 13 to 28 s, and on a36f56c after 11 to 16 s. |
| Timeouts and sessions survive leader changes | The leader killed, terminated or paused; all servers killed | At most 2 ms late, or at recovery. Every worker reconnected. |
| The upgrade from 3a8ed1f | Five rehearsals, an unfinished one, a running and a halted rollout, and a backup | Unchanged documents, also after a restore. Old verdicts start no rollout. |
| The new metrics | The sum of `twin_verdict_batch_size` against the saved verdicts | Equal. The ledger's only change is a moved channel send. |

### Findings

8. **Three kills of a healthy controller process ended a rehearsal as `incomplete`** (seed 703). Two attempts failed within 14 ms, and a
   controller's crash had a limit of 3. The defect is older than 3a8ed1f. Fixed in a36f56c: a SIGKILL from outside has the limit of 12.
   A seed does not fix the interleaving, so the evidence for the fix is its unit tests, not the second row above.
9. **Two workers could wait for each other's chunks forever.** A partition's only source is its coordinator, and a restarted coordinator's
   only source can be that worker. Neither was a seed. Found by reading and reproduced in virtual time, not on real processes
   (WorkersThatAreEachOthersOnlySourceFinish). Fixed in a384da7.
10. The changelog said that the old binary cannot open the ledger after a new verdict. That of model version 3 can. Corrected.

### Reviews of changed tests

| Test | Change | As strict? |
|---|---|---|
| The mesh's tests | One thread | Yes. A test with only `synctest` timers crashes Go 1.26.8's race detector with the same message. The detector reports nothing on these tests in real time on ten cores, nor on the real processes of the upload check above. |
| ChunksComeFromPeersFirst, EachStripeComesFromItsNearestLiveAncestor, OnlyTheRootAsksTheServersForAMissingChunk | Replaced with the trees | Yes: the counts of requests to servers are exact, with silent, stopped and idle peers. The manifest now comes from the servers by design. |
| TreesBoundUploadsAndDepth | Bounds on peers, hops, duration and copies from the servers | Yes, except that a machine's uploads have no bound, by design. |
| TreesOfDifferentMembershipsHaveNoMutualAncestors | Deleted | **No**: finding 9 is the case that it excluded. The test of that fix replaces it. |
| The others | New signatures, names or further assertions | Yes, or stricter |

`scripts/bench-rehearsal` now compares the second rehearsal of each mode, which treats both alike. A wrong guess: that factors which differ
only in the sixth decimal flatter the ratio. On 8,000 hosts with process controllers and a shared machine, they gave 1.14, 1.19 and 0.96, and distinct
factors 1.03, 1.08 and 1.05. But the ratio omits a snapshot's first fleet-wide change, which cost 1.8 times a later one, so it is not comparable with
earlier figures. The full runs also include up to 7 further runs, which favors the default mode.

## Fifth audit, after the redesign that followed bc927a7

A fifth reader, who wrote none of that code, ran the harness and reviewed the ledger's versions and migration, secrets, permits,
halts and the controllers' verification queue. The same reader wrote the fixes below. Separate machines were not used.

| Runs, on a 32-core machine at a load average of 50 to 220 | Faults | Verdicts compared | Stages | Halts | Slowest halt | Result |
|---|---|---|---|---|---|---|
| Seeds 901 to 905 on 7c860de | | | | | | **All five failed**: findings 11 and 12, and the checker's corrections |
| `scripts/check-faults 901` on c7e6b3c: the 8 fault runs | 2,569 | 10,164 | 522 | 704 | 475 ms | No violation |
| The same command: 32 seeds of the gate's property test | | | | | | **5 failed**: finding 14 |

The second row has 44 approved rollouts, 531 runs resumed from a checkpoint, 33 damaged controller files and 6 leaders cut from the
relays. On that commit, the ledger's FaultSchedules (200 new seeds for each replica count), the kernel's random runs (3,000 new seeds) and
400 push schedules also passed. No failure was caused by a lack of CPU.

A cluster of bc927a7 with 3 servers, 2 relays, 72 hosts and four rollouts was upgraded one process at a time: one server, the relays,
the other servers, the worker, the agents. A halt after each server and relay reached every host within 0.1 s. The halted rollout
did not move, no host drifted, and no state hash differed.

### Findings

Each has a regression test.

11. **The gate halted a rollout whose verdicts had all passed** (seed 901). The policy gained a scenario just after a rehearsal, and
    the ledger counted the missing verdict as a failure. It now refuses the report, and the mix is rehearsed again.
12. An incomplete rehearsal hid later verdicts by comparing the proposers' times. The log is not ordered by those, so a verdict that it had
    shown could vanish. I inferred that and did not observe it. The ledger now records the unanswered scenarios at the end.
13. **A revert dropped the value of an aborted rollout that the reverted one had covered.** The host still held the later value, which
    counted as a loss of the earlier one. It left the mix, got the earlier value, and was then written and reloaded again. The new check of
    the rehearsed mix failed on four histories, and I traced three to this cause.
14. **After a restore, agents never confirmed a halt of the backup that had been resumed since**, because they remembered its ID as cleared.
    The servers still granted no permit. A restore now gives such halts new IDs, and the five seeds pass. Restoring one backup twice has the same effect on its
    fleet-wide halt, and is only documented.
15. **A controller's agent got the service's secret values.** It now gets only those of controller keys.
16. **A rollout of bc927a7 with a key such as `max_tokens` never got another stage** after the upgrade. The name makes the key secret, and
    sealing the change gave it another digest. The gate no longer seals a stored change. By reading, a key that becomes opaque during its
    rollout still stops it in that way. That is safe, since its envelope was never rehearsed, but the message does not name the cause.
17. The placeholder `(secret)` could become a host's original value after an adoption. Found by reading.
18. The next checkpoint erased the cause of a halt by the gate from the rollout.

I found no defect in `forgetPeer`, whose argument needs an odd replica count, which is enforced, nor in the verification queue.

### Changes to the checker

It judged neither approvals, nor whether a stage was rehearsed on the newest recording and with other rollouts' values. It also exempted
catching up from the budgets, and trusted a stage's release. All are checked now. My first check of the mix expected an aborted rollout's
value on every listed host, which is wrong for hosts that never applied it; it now uses the agents' applies.

Three checks were wrong for the new design. The sixth audit reviews these corrections:

| Check | Wrong assumption | Now |
|---|---|---|
| `linearizability` | An incomplete rehearsal shows verdicts saved after its end | It must show those saved before its end, and no rehearsal may stop showing one |
| `budget` | A rollout's last stage holds its budget until a catch-up stage | Only a next stage of the same kind extends it |
| `admission` | The gate never rehearses on the submitted snapshot | A rehearsal with more scenarios than were submitted is the gate's |

Of 18 planted bugs, three of them new, 16 were detected in their first run. `budget-off-by-one` no longer matched the source; a test now checks that.

| Missed bug | Evidence | Change |
|---|---|---|
| `acknowledge-early` | 48 further rounds lost 5 writes, in 2 of 3 runs, and the checker reported those | 48 rounds instead of 4 |
| `permits-expire-late` | Agents now check for halts again before they write | The bug also removes that check. It was then detected in only 1 of 3 runs, so the harness is weak evidence for the expiry of permits. |

### Reviews of changed tests

I read the changes in `test/faults`, and matched the other removed tests by name. The accuracy tests and the examples were not reviewed.

| Test | As strict? |
|---|---|
| AnIncompleteRunNeverPasses, which kept only its cancellation | **No.** ARunThatFailsOrPanicsYieldsNoVerdict restores the rest. |
| The saturation test, without skipped heartbeats and standby workers | The mechanisms are gone. It has 120 workers instead of 240. |
| SilentWorkerIsNoticedWithinTwoSeconds | Yes: only renamed |
| The kernel's tests of reordering and duplication | Its links are now ordered. |
| DelegationNeverChangesAVerdict | Its successor has four fixed cases; the harness compares random ones. |
| The fuzz tests of checkpoints and frames | **No**, they have no successors. Not restored. |

### After the fixes

On 00ef046, 24 new seeds of the gate's property test passed, and so did fault seeds 912 and 913. **Seed 911 had one `final-config`
violation**, which the sixth audit explains. A rollout ended as `reverted` although its one host had not confirmed the reverse stage. The host kept the
value for 22 s more, without a catch-up stage, until a later rollout overwrote it. Neither the product nor the check was changed for it.

## Sixth audit, before the second release

A sixth reader, who wrote none of the code before this audit, listed the promises again, extended the harness, and wrote the fixes below.

### Promises that the redesign added

The five promises and those listed above still stand. A name in code font is a check of the harness, and the others are tests.

| Promise | Check |
|---|---|
| Shards, placement and reuse never change a verdict | `determinism`, now also on `busy` fleets of 4,000 and 40,000 hosts, under all scenarios |
| Each forward stage's result was rehearsed on the newest recording, with all other rollouts' values, and passed | `gate`; `config-files`, from the hosts' files; EveryForwardStageHasPassingVerdictsForWhatTheHostsHold |
| An approval opens the gate once, and replaces no verdict | `gate`; ApprovalOpensTheGateOnceAndIsInTheHistory |
| A start needs unchanged old values and unlocked keys | StartNeedsTheRollbackVerdictAndTheCommittedConfig; `config-files` |
| An agent writes atomically, only under a permit, and only the desired config. Its disk is a cache. | `config-files`, with old and empty disks |
| Returning and reimaged hosts are named, and catch up within the budgets | `final-config`, `budget` |
| A clone gets no permit; secrets reach only their hosts | CloneGetsNoPermitUntilItsOriginalHasLeft, SecretValueReachesOnlyItsHosts. Not under faults. |
| A revert needs no worker; a dependent rollout halts after it | RevertNeedsNoPusherOrRecordingAndRestoresDownHostsFirst, RevertHaltsAnUnfinishedRolloutThatThenFails |
| A stage passes only on evidence | `test/stagesim`; RolloutThroughRealAgents |
| A restored ledger starts halted, and finds lost rollouts as drift | The gate's property test; AgentsConfirmResumedHaltsAfterEachRestoreOfOneBackup |
| An upgrade loses nothing, and halts work throughout | PromisesHoldDuringARollingUpgrade, under load, pauses and kills; ReplicasAgreeWhicheverReleaseAppliedTheEntriesOfVersion1 |

### Seed 911

Its history was not kept, and a seed does not fix the interleaving: 911 passed when I ran it again on 9239e2a. So the cause comes from the
code and from a reproduction of the reported symptom, not from that history.

19. **A host that returned under a halt did not catch up after the resume.** The server withheld its permit and recorded nothing, and the
    host had no reason to ask again before its periodic request, 30 to 90 s later. A later rollout often overwrote the value first. The new plan
    `agent/return-under-halt` shows it on real processes: without the fix, three hosts stayed behind for 21 s that were free of faults and halts.
    A reply now tells a host that it is behind, and it repeats its request every 5 s and after a resume. Of 67 such cases in a later run, the slowest took 1.1 s by that measure.
20. The same delay followed a lost invitation: when the leader changed at a rollout's end, or the relays had lost the servers while the agents' links
    stayed open. For 90 s after each end, the leader now invites the connected hosts that may lack its values. It also followed an abort that
    had listed an absent host.
21. **A late copy of a request could confirm the revert of that request's own permit**, since each request travels through two relays. The rollout
    then ended as `reverted` without naming the host. Such a copy is now ignored, and a host with an unconfirmed permit is named.

The seeded push schedules had hidden 19 and 20, because their hosts asked every 5 s unprompted. Four scripted tests in virtual time, in
`push_catchup_test.go`, fail without the fixes.

Polling faster on all hosts of an unfinished rollout was rejected: a fleet-wide one would cause 16,000 requests a second. Keeping a rollout open
until all hosts have caught up was rejected because some never return.

The check was also wrong. It demanded that every host apply every ended rollout, but a permit carries the desired config and no history.
HostThatMissesARevertAndTwoRolloutsReloadsOnce is a correct execution that it rejects. A host may now contradict an ended rollout only if a fault
explains that, every reply names it, and it catches up within 15 s without a fault or a halt. The old check had none of those conditions, and
skipped reimaged hosts, which are now judged by their files. A second reader checked the replacement.

### Further findings

22. **The harness never pushed over a committed value.** Its clients rehearsed on the bare recording, so after a client's first complete rollout
    the gate refused all its starts: about 1,260 in a run with 7 rollouts. That applies to the fifth audit's runs. They now use the default snapshot.
23. **Restarting agents missed the 5 s of promise 4 at 75 ms and 5% loss**, with 8.3 and 9.0 s. See [halt-packets.md](halt-packets.md).
24. Two unrelated rolling restarts of one small service reversed a fleet-wide rollout, because its hosts' restarts counted as independent.
    It showed in a rehearsal. Live, such restarts now pause the rollout, and reverse it only if they go on in the second bake.
25. Agents ignored the halts of a backup that was restored a second time. They no longer remember a restore's halts as cleared.
26. A rollout whose key had become opaque waited forever, and reported missing verdicts. It now names the key and the two ways to continue.
27. Each stage's derived snapshot repeated its recording's list of chunks in the ledger. It now lists only its own.

### Review of the fifth audit's corrections

| Check | As strict? |
|---|---|
| `linearizability` | Yes. Only an incomplete rehearsal's pending scenarios move back, to its stated end, and the listing of each verdict is write-once. |
| `budget` | **No.** A rollout's last stage counted only at its start. It now counts until the rollout's end. |
| `admission` | **No.** A reply with more scenarios than were requested passed as the gate's, and escaped the other checks. That is now a violation. |

My first versions of two checks raised false alarms. `final-config` lacked the tolerance for the clocks of separate machines, and reported an apply
21 ms after the end that it had caused. `budget` counted a stage that was proposed 80 µs before another rollout's end; proposal times do not order
the log. Both now use the 100 ms of the other checks, and so does the release of a stage.

`permits-expire-late` was found in 1 of 3 runs because its plan relied on a permit being in transit by chance. The new plan holds the requests until
rollouts wait for them, delivers the permits to paused agents, and wakes those while they are cut off. With only the lifetime changed, 3 of 3 runs
had 15, 8 and 7 violations. Two new bugs test the new checks. `agent-writes-another-value` was detected at once. `hosts-never-catch-up` was missed
until finding 22 was fixed and half of the rollouts with real agents were left without interventions, because too few completed.

### Real power losses

On 397f75a, 3 servers and 4 workers on separate machines had 20 power losses and 20 partitions in 290 s. Five power losses hit all servers at
once, and five all workers. The load had `busy` fleets, one of the reference size with 141 rehearsals. All 9,398 verdicts equalled the sequential
engine's, 309 of them from several workers, and 214,472 ledger operations were linearizable. A control cluster without the ledger's `fsync` lost verdicts
in its one power loss, and the checker reported that.

### Last runs

| Run | Faults | Verdicts compared | Stages | Slowest halt | Result |
|---|---|---|---|---|---|
| `scripts/check-faults 1031 4` on 929d5fa | 2,382 | 10,887 | 462 | 1.9 s | No violation. Its two upgrades failed because another process filled the disk; those and four more passed later. |
| `scripts/check-faults 911` on 8012ea5, at a load average of up to 120 | 5,147 | 14,848 | 705 | 3.5 s | **Seed 913 failed**: finding 28. The other seven, 32 seeds of the gate and four upgrades passed. |
| With the fix: seed 913 with and without `--tmpfs`, and 911 with it | 1,806 | | 285 | 0.3 s | No violation |

A fault of several processes counts once for each. The second row has 51 approved rollouts and 475 verdicts from several workers. Of the values
in files at the start of a forward stage, 17,765 equalled the rehearsed ones, and 482 awaited a permit.

28. **A reverted rollout did not name four cut-off hosts that still held its value.** It took its hosts from the connected agents and the newest
    recording, which lacked those four. They caught up 6 s after their return. A rollout now also names the hosts that its stages listed.
    `final-config` in turn does not expect the name of a host that no stage listed and that a recording lacks, since that host is no target.
    A second reader accepted that exemption, which leaves the catch-up deadline in force, and the tolerance for a stage's release, which can hide only an overlap of under 100 ms.
29. **A resumed rollout could wait forever.** `scripts/check-faults 911` on 17df186 failed `progress` in seed 912. A halt had released a stage with four unconfirmed hosts of
    one service, whose budget was three when the rollout resumed. The next stage had to list all four again, so the ledger refused it every time. A revert had the same fault, and
    also when it added hosts that were down to released ones. The planner now leaves the hosts that do not fit to later stages. No budget was exceeded.

That run had 4,248 faults, and its other seven seeds, the gate's seeds and the upgrades passed. With the fix (9efa9a7), seeds 912, 915, 918 and 924 had no violation in
2,425 faults of relays and agents, and all 88 acceptance cases passed. The whole of `scripts/check-faults` has not been repeated since.
