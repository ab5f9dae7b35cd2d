# Push core: whole configs and one write path

This design runs the live push, and the old reconciler is deleted. [The switch](#the-switch) changed some rules of the draft, and replaced tests.

## The problem

Ledger version 3 derived a host's config key by key from the history of rollouts. Any subset of that history could occur on a host, so the code enumerated the rehearsed ones.
That caused about a quarter of the 862 recorded bugs; the reconciler had 93 methods and six permit paths. Its rules were in the apply function, so each fix needed a ledger version.
The gate starved too: in a compressed day, a quarter of the changes never started, no fleet-wide rollout finished, and one slow stage blocked all others.

## The design

**Every write is a whole config that has passing verdicts or is committed**, apart from the host's own values and edits. Planning reads no ended rollout.

| Package | Job |
|---|---|
| `push/revision` | Immutable paths, configs and revisions. A revision gives each host of a service a config: a default, and overrides by zone and host. |
| `push/plan` | `State`, a server's copy of the records, and the rules. They return a `Decision`, or an `Answer` to an agent. |
| `push/gate` | The leader's step function: the phases of stages, rollbacks, and the queue of steps that need verdicts |
| `push/records` | Encodes decisions for the ledger, and keeps a `State` equal to it through a list of changed keys |
| `push/permit` | Answers a `PermitRequest` of the released protocol |
| `push/migration` | Converts version 3, as one decision |
| `store/ledger/push_*.go` | `commit_decision` and `record_reports`. Records are opaque. Apply checks versions, verdicts, halts and host counts. |

### Rules

1. **Capture** (`capturePaths`). A start commits the hosts' values of its new or drifted paths. A strict majority of the verified hosts sets the default, or else `fleet.yaml` does; other hosts get overrides.
   An adoption is the same function. A host that missed the capture keeps its values in `Host.Own`, which replace the captured ones for it. Nothing is inferred from an image.
2. **Copy** (`commitTargets`). A commit copies the rollout's paths from `After`, a revert from `Before`, and an abort from `After` for the hosts that it has [reached](bugs/abort-keeps-value-of-host-that-is-behind.md) and that hold them. A revert is refused if those paths have changed since.
3. **Desired config** (`resolveHost`). It is the committed config plus each forward rollout whose values the host holds.
4. **One write path** (`planWrite`). The sources of the differing leaves decide which halts, budgets and bakes apply. A value without a rollout has the limits of its path's last one.
5. **A write without verdicts has exactly the committed config** (`convertToRollback`). These are rollbacks and joins. A rollback may [keep one rollout](bugs/rollback-withdraws-other-rollout.md). Neither gives a host a stopped value that it has not had.
6. **Two mixes** (`ListRequiredMixes`). A stage and a commit need the live mix after them, and the committed mix with only their rollout. A catch-up needs the first, and a start the second.
   So does the revert of an ended rollout, unless the related services have the config and the `fleet.yaml` of its end.
7. **Permits are planned again** (`replanWrite`). An assignment holds only while the host's generation and the planned changes are the same. The reply waits until the ledger has the values that the write replaces.
8. **Candidates** (`planCandidate`). A forward stage takes hosts that are current or unhealthy. A host is in one stage at a time, but a rollback preempts.
9. **A failed catch-up** stops its sources in that service until its hosts report that they are healthy with their zone's committed values, or an operator resumes.

A host joins, outside the budgets, only while the committed config is the one of its arrival. A controller's agent always joins, and gets no secret of the hosts.
An unverified host of a service with a secret gets nothing. A host that moves loses the values that twin pushed for its previous service.

### The gate

All decisions compare and swap one record, `Progress`, which also holds the leader and the clock of the bakes. Any server can plan an operator's command.
A start and a rehearsed revert are stored as queued, and the leader takes them, so `--queue` is only `Request.WaitsForLocks`.

- Claims get hosts and budgets in the order in which they became due, and keep them while they wait for their rehearsal.
- Two steps conflict if both have modelled keys in services that can affect each other, or if one changes a service's committed config and the other reads it.
  A step is rehearsed once no earlier one conflicts, so steps never void each other. A start conflicts with nothing, because every stage rehearses its committed mix again.
- A new recording or an intervention voids a pass once. Either could as well have come directly after the step. Only a new scenario, or an operator's change of the step's own committed config, always voids it.
- One catch-up step serves all services whose writes have equal sources. After a failure, each is rehearsed alone.

In a connected call graph all modelled steps conflict. Stages among them are now [rehearsed side by side](gate-throughput.md).

| Order of budgets | Completions in two simulated hours, with 20 fleet-wide and 180 narrow rollouts |
|---|---|
| Strictly as they became due | 4: a narrow rollout waits for a bake of every fleet-wide one before each stage |
| A narrow rollout may go first at every other turn of its service (chosen) | 75 |
| Narrow rollouts always first | Not measured; the mutation shows that it starves the wide ones |

### Rejected: one rollout per service

The prototype gave these median minutes for a single-service rollout, at 200 changes a day on the generated 40,000 hosts:

| Fleet-wide share | 0% | 3% | 5% | 10% |
|---|---|---|---|---|
| Path locks (chosen) | 30 | 30 | 30 | 30 |
| Service locks | 30 | 120 | 1,735 | Unbounded queue |

That model gave shared budgets to small rollouts first, which is why strict order was a wrong first guess.

### What users lose

- Catch-ups and commits need a worker. So does a revert after a change of a related service, and every revert of a migrated rollout that had ended.
- A rollback also withdraws other unfinished rollouts from its hosts, until their next stages. A running rollout is rehearsed at its next step after a revert, not at once.
- A path stays managed after its revert, until `twin config release`. New and reimaged hosts then get the captured default, also a host that had differed from the majority.
- The revert of a rollout of a6dcb8e that may have replaced adopted values of single hosts is refused. 5bbaea3b recovered those from snapshots.
- A host that lacks a halted rollout's value gets nothing, even if it is new. Two zones cannot have concurrent rollouts of one path.
- After a restore, a host that misses a revert shows drift.

Six past bugs therefore have another safe outcome than their present tests expect: `catch-up-uses-other-rollouts-budget`, `revert-writes-halted-value`, `halt-keeps-fix-from-reimaged-host`,
`reverted-rollout-overrides-fleet-yaml`, `concurrent-reverts-leave-failing-config` and `revert-after-restore-skips-absent-host`.

## Evidence

The Python prototype passed 2,000 unused seeds with 55,677 writes and 43 past bugs, and each of 11 removed rules failed. It had no secrets, controllers, `fleet.yaml`, files or `max_active_hosts`.
It estimated 2,600 lines for the rules and the migration. They have 5,300 with the gate, the records and the permits, and the ledger commands 490.

```sh
go test ./test/pushsim -run Random -first-seed 200000 -seeds 4000 -timeout 0   # with -seeds 1, a violation prints its history
go test ./test/pushsim -run EachRemoved -mutation-seeds 600 -v -timeout 0
go test ./test/pushsim -run '^$' -bench TwoHundred -benchtime 1x               # -hosts, -services
```

| Check | Result |
|---|---|
| Seeds from 200,000 and 300,000 that no rule was fitted to, of 60 operations each | 9,000, with no fault of the rules. Seed 201623 showed one of the checker, and 301939 one of the simulator; both are fixed. |
| The 5,000 seeds before those | Three faults of the rules, so expect more. |
| Past bugs | The 43, and `revert-with-omission-meets-missed-revert`, which is open in the old code |
| Removed rules | All 35 fail: 21 within 300 seeds, and 14 in a named case |

The benchmark has 40,000 hosts, 3,000 services and 200 rollouts, of which 20 are fleet-wide, for a simulated hour with instant rehearsals. These are from one run, on three cores of a saturated machine:

| Measure | Median | p99 | Longest |
|---|---|---|---|
| `gate.Step` | 8 ms | 760 ms | 1.7 s |
| Encoding, applying and syncing a decision | 0.7 ms | 160 ms | 340 ms |

An agent's request took 0.19 ms with its commit, the largest decision 178 KiB, and the heap 255 MiB. A step delays a rollback by its duration. A fleet-wide start resolves every host again,
and each plan counts all open writes again, which was half of the gate's time before it was tuned. 470,000 hosts were not run, and need both to be incremental.

The simulator substitutes Raft, relays, workers and the health checks, and repeats the order of `agent/apply.go` without its goroutines. After a restore, its checker judges no budget of a change and no final file.
The checker takes a rollout's locked paths, and the configs of aborts and adoptions, from the product. It excuses a host's own values, so it can miss a wrong `unset`.

### What the simulator found

| Fault of an earlier draft | Rule now |
|---|---|
| A value that the capture missed counted as drift, so a host or a controller never got the rollout. Capturing it at the stage fixed only hosts that had one. | `Host.Own` |
| Pushed values of an image then counted as own ones. | Only a disk that has reported before has own values. |
| A host that differed in another zone's key never held a rollout, and was staged forever. | Holding compares only the paths that the rollout sets for that host. |
| A host that cannot write alternated between a catch-up and a stage forever. Remembering the failed leaves then blocked smaller writes. | `Host.Failed` holds whole writes. |
| A failed catch-up freed its budget before its bake ended. | It keeps it. |
| A reimaged host's presence arrived before its report, and ended its failure. | Recovery needs a report. |
| A completed fix ended a failure, and its revert spread the failing value again. | A wholly replaced source stays stopped. |
| A commit ended the permits of a catch-up that had just passed, repeatedly. | It waits for them. |
| A host that had moved counted in its previous service. | A presence names its service. |

My own wrong guess: the first 800 seeds restored nothing, because a store without an applied position installs no backup. Only a halt that was not in force showed it.

### The migration

`internal/store/ledger/testdata/record_history.py` recorded three histories: of a6dcb8e, of 5bbaea3b, and of the upgrade between them. A test pins their replay to the releases' own records.
Every state of the second, and every 23rd of the first, converts without an override. The final states continue in the simulator with no write, and their reverts restore each host's first values.
The conversion repeats the bake of each running rollout's last stage, and keeps the 1,000 latest ended rollouts revertible.

The leader migrates once every server has version 4, and 4 s later, when the last old permit has expired. It stages the records in commands of 4 MiB, and the last command makes them count.
Until then rehearsals and `config show` convert the old tables on each change, halts use those tables, and other commands wait.
One conversion of 4,000 hosts, 300 services and 1,000 rollouts took 2.4 s of CPU and 0.7 MB. `BenchmarkMigration` has 40,000 hosts, 3,000 services and 1,000 rollouts, of which 20 are fleet-wide.
On two cores of a saturated machine it took 26 s, and 20 s once the conversion skipped the fingerprints of values that the ledger states: 10.7 s to convert, 1.7 s to encode, 4.0 s to commit 25 commands
and 3.1 s to load them. Each ran once, and needed no override. Rollbacks wait for that time.

`test/pushsim/testdata/record_stopped_histories.sh` stops random histories of the old code. The simulator continues them with the agents' states, reverts every rollout, and compares the files with the old tests' independent model.
The first 200 showed three faults of the conversion and one of the rules. The next 1,500 showed two more: an agent's write of an unmanaged key counted as drift, and so did a reimage just before the upgrade.
Eight of those 1,500 still differ. In seven, a host's disk or its agent's data was replaced shortly before, and it gets the default instead of its own value. One revert is refused. CI runs 19 histories.

## The switch

### A. The leader, the agents and stage health

`recordstore.Store` holds the mirror behind one mutex. `push/supervisor` runs `gate.Step` on the leader, feeds presences, answers permits and sends invitations. `push/evidence` judges a stage from surveys, and `gate/pusher.go` asks the pusher.
Running real processes and the old suites changed these rules of the draft:

| Draft | Rule now | Found by |
|---|---|---|
| A stage closed at the end of its bake. | It frees its share, and is judged until the rollout's next step has passed. | Late failures in `test/stagesim` |
| The gate waited for reconnections after a leader change. | `PresenceReconnecting`, for 10 s after each disconnection | `test/livepush` |
| A completion waited for every connected host. | Not for new or reimaged ones, which autoscaling supplies forever | `test/stagesim` |
| A missed revert was a catch-up without a rollout, so no halt of the rollout stopped it. | It is a rollback with that source (`LastPush.Reverted`). | `agents/halt-refused-during-reverse-catch-up` |
| A reimage ended a failed catch-up, which then took a new batch. | Only that host is retried (`isRetrying`). | `test/stagesim` |
| Any failed catch-up ended once its hosts were healthy. | CPU, errors, restarts and callers need a resume, because no health check shows them. | `test/stagesim` |
| A path that no host can report stayed managed, and blocked all others. | An abandoned rollout releases it. | `agents/large-value-locks-out-agents` |
| A rollback needed a free share for the hosts that it preempts. | It takes over their stage's share. `Stage.YieldedAt` records a yield, so that `released_at` is true. | The planner's tests; the harness's `budget` check |
| A moved host lost the keys that its previous service had pushed, and an excluded one kept them. | Both get the agent's saved originals. | `test/gate` |
| A permit that a halt overtook stayed in the host's record until its next poll, and delayed the end of a revert. | Such a host is invited. | `test/gate` |
| A rollback filled its stage service by service, so the last services began late. | The services take turns: 7 reverse stages instead of 9. | 40,000 stand-in hosts |
| A capture could give a host both a scalar and another host's member of it. A mapping with the names `org.example` and `org.example.sql` was written by the shorter one. Either reloaded the host forever. | The member displaces the scalar, and such a mapping is written whole. | Seed 501568, and a named case |

Tests that pinned a deleted mechanism, for review:

| Test | Change |
|---|---|
| The planner's tests in `push/rollout` | Ported to `test/stagesim`. Dropped: proposals and `NeedsVerdicts`, `IsBlocked`, merged catch-ups, yielding, shared zones, the gate halt's cause, a stage's kept hosts and a stricter policy. Their equivalents in `test/pushsim` and `test/gate` were not compared one by one. |
| `test/stagesim`: a catch-up that fails requests; frequent leader changes | Needs a resume; other expected times |
| `test/pushsim`: `fleet-yaml-spreads-adopted-value`, `reimage-restarts-failed-catch-up`, the checker's leftovers | Another order of hosts; only the reimaged host is retried; a leftover may return to a value that a write replaced |
| `push/supervisor`: drift of a lost recording | Replaced, because no drift is deferred |
| `test/faults/checker` | Mixes omit inert keys, so `cpu_cost` identifies another rollout's value in a mix. A host in both a forward stage and its preempting rollback counts once. A stage may omit planned hosts, as many as fit into its budget; the old gate listed them. `stage-ignores-other-rollouts` and `budgets-not-shared` are still detected. |
| `test/pushsim`: the substitute for the health checks | It fails a stage without evidence if no host is left for another, as `push/evidence` does after a second bake. |
| `test/gate`: an oversized value | Waits for the hosts' errors, because no stage starts on them |

On the seeds of `docs/reference/stages.md`, the stages decide as before: 37 harmless rollouts of 5,000 are wrong, instead of 38. Of 200 fleet-wide values that harm one service,
18 crash loops are stopped late or only paused, instead of 14, and 1 late hang completes, instead of 21. The cause of the last difference was not isolated; the simulation's steps of 5 minutes may exaggerate it.

### B. Rehearsals

`push/mix` turns a `plan.Mix` into a derived snapshot, and `server/rollout_step.go` gets its verdicts. No rehearsal reads a rollout's history: a service's record has what it needs.

| Need | Record |
|---|---|
| The times at which hosts had each value, for recorded effects | `Timeline` of the service and of each host |
| The value before twin's first push, and reverted values that `fleet.yaml` still states | `Service.Originals` |
| The baseline and the latest fixes | `Service.References` |
| Measured CPU costs and startup times | `Service.CPUCosts` and `StartupTimes` |

A mix has only the services that can affect the step's own, and of single hosts only the modelled values. So equal steps get equal snapshots, and a quiet committed mix reuses the verdicts of the start.
People's rehearsals omit the overrides of single hosts. Steps of opaque keys alone do not conflict with each other, because no mix has their effects.

| Draft | Rule now | Found by |
|---|---|---|
| A revert was rehearsed on the committed config alone. | Also on the live mix | `test/gate` |
| The live mix gave a host that had not reported a path its pushed value. | It lacks it. | `test/gate` |
| A new region renamed the zones, and so removed their values. | `FollowZones` | `gate/new-region-removes-zone-values` |
| An unverified host got a captured mapping with a secret member. | It gets nothing. | `test/gate` |
| A host that missed a commit got the majority's members of a mapping from its revert. | `Host.Own` covers pushed paths, and `CapturedMembers` bounds it. | Stopped random histories |
| A reimaged host lost a key that differs on every host. | It keeps its image's value (`Service.HostSpecific`), unless a rollout has had that value (`PushedDigests`). | `history/audit` |
| A revert omitted the values that an aborted revert had left before it. | It restores them. | `history/audit` |
| A superseding start kept its old values after the superseded rollout had completed. | It is rehearsed again. | `history/audit` |
| A rollout's catch-ups and rollbacks overlapped within its budget. | One at a time, except for hosts that are down | `history/audit` |
| A host counted in the stages of several rollouts' documents. | A shared stage counts under its first rollout, and a preempted one is released. | `history/audit` |
| A host that was applying a value at its abort lost it in a catch-up. | It keeps what it ends up with (`Host.Kept`). | `history/audit` |
| Stages of hosts that are down could exceed `max_service_percent`. | They stay within it, as in 5bbaea3b. | `history/audit` |
| A later start took a captured default for the key's original value, so a mix gave it to a host without the key. | It keeps the earlier original. | The property test of `test/gate` |
| The removal of a member delivered its parent's halted value. | The parent keeps its source. | Seed 441097 |
| A revert's stages were numbered without the catch-ups before it. | They follow them. | `history/audit` |
| The revert of a rollout of ledger version 1 was rehearsed with the agents' old values only if they had reported in time. | They are captured at its end, so it is rehearsed without them, as in 5bbaea3b. | `operator/migrated-revert-unsets-committed-value` |
| An aborted repetition of a change took over the first rollout's hosts. | They stay the first one's. | `history/audit` |
| After a restore, the adoption of one canary's lost value made it the default. | Hosts that have not reported it count against a majority. | The property test of `test/gate` |

| Test | Change |
|---|---|
| `push/mix` | Ported to revisions. Dropped: added hosts that complete a push, and adopted layers. Steps after a fix may end 0.8% later than one change, with an approval, because the snapshots and so the seeds differ. |
| `cluster/server`: held values, inverses and the calls of a revert | Deleted with those functions; `push/mix` tests reverts |
| `TestFleetYAMLMayStateARevertedValueLater`, `TestRevertRestoresNoExpiredCorrection`, `TestDeletingARecordingRestoresTheCorrectionsThatItExpired` | Replaced by tests of a release and of adoptions, because no correction expires |
| `TestRevertIsRehearsedWithoutTheHaltedValueThatHostsHaveSkipped` | Expects that those hosts get no halted value |
| `TestStageIsRehearsedAgainAfterACatchUpHasRevertedDrift`, `TestRecheckOfAnInvalidChangeHalts` | Deleted: no catch-up overwrites drift, and there are no rechecks |
| `TestStageIsAlsoRehearsedWithoutKeysThatTheLiveControllerHasNotGotYet` | Lost its control without a controller, which rule 6 now blocks too |
| `unrehearsed_config_test.go` | An image with a secret, a join under a halt and a host's own value expect the accepted losses. |
| The checker of `test/pushsim` | A host may keep a value that no change of its service has had, where the config has none. |
| The property test of `test/gate` | Its keys are modelled, and its services call each other. |
| `TestRevertAfterAnUpgradeRestoresAdoptedHostValues`, `…RestoresNeitherARevertedValueNorDrift` | One test, which expects a refusal |

### C. Commands and documents

A command calls a method of `plan.Decision` through `recordstore.Store`. `push/document` builds every API document from the records. A start checks its admission and rehearses
on the caller's request, so a refusal stays synchronous; the gate then repeats the same function, which finds saved verdicts unless something has changed.
The old apply code is frozen in `store/ledger/legacy`. Old rollouts are read from its tables, and its commands are refused after the migration.

| Draft | Rule now | Found by |
|---|---|---|
| A command retried its compare-and-swap until a timeout. | A server's decisions take a lock in order, and a follower forwards after three conflicts. | The abort of a fleet-wide rollout took 1.5 s of its 3 s. |
| After a restore, a lost rollout's value of an unmanaged key was the host's own. | It is drift (`Host.Unexplained`), and refuses the revert of an ended rollout until it is adopted. | The restore cases of `operations` |
| The revert of an aborted rollout needed all of its paths unchanged. | It restores those that no later rollout has replaced, but locks all, and later reverts do not bring its values back. | `test/gate` |
| A revert's document named the hosts that had reported its values. | Also disconnected ones with an unconfirmed permit | A flaky test in `test/gate` |

With 20,000 hosts, three servers, and 3 fleet-wide and 12 narrow rollouts on a saturated machine, the median seconds of a command were: 0.39 for a narrow start, 0.03 for a list, a status
or a narrow abort or revert, 0.1 to show a fleet-wide rollout, 0.27 to revert it, and 9 to start it, which waits for every host's report.

| Test | Change |
|---|---|
| The ledger's tests that drove the reconciler | `TestFrozenRulesGiveTheOutcomesAndRecordsOfTheirRelease` replays 310 transcripts that those tests produced at 5bbaea3b. They cover 85% of `legacy`. |
| The ledger's retention tests and its benchmark of a year | Rewritten on decisions |
| `cluster/server`: repeated rehearsals of a revert | Deleted with that mechanism |
| `TestRevertHaltsAnUnfinishedRolloutThatThenFails` | `TestUnfinishedRolloutThatFailsAfterARevertGetsNoFurtherHost`: it is rehearsed at its next step |
| `TestRevertAfterARestoreReachesAHostThatReturnsAfterItsEnd` | `TestHostThatMissesARevertAfterARestoreShowsDrift`, an accepted loss |
| Three other tests of a revert after a restore | A lost rollout's dependency also refuses after its adoption. Later stages of a known rollout, and its restored value, are no drift. |
| Tests of controllers and restores with a canary that baked for an hour | A halted canary instead, because a host is in one stage at a time |

## Later seeds

A seed costs 0.31 core-seconds. Its profile is flat: the ledger's commands 28%, the mirrors 15%, permits 11%, files 12% and the gate 10%. All of that is production code,
so a cheaper seed would test less, and I left it.

About 43,500 unused seeds ran in batches, each on the rules of its time, over half of them with incidents. They showed 11 faults of the rules and 3 of the checker: one in 1,200 seeds at first, and one in 4,700 over the last 23,000.
On the final rules, 3,000 further seeds from 840,000 and 10,140,000 passed. After the fix of the abort, 10,000 from each of 2,200,000 and 12,200,000 had two failures, [2204395](bugs/abort-keeps-value-of-image.md) and [12208411](bugs/edited-scalar-blocks-catch-up.md). Both were faults of the rules.

| Later batch | Seeds | Result |
|---|---|---|
| From 3,100,000 and 13,100,000 | 1,500 | Six failures of a new check that wrongly judged live mixes |
| From 3,200,000 and 13,200,000 | 4,700 | Clean; stopped for [a fix](bugs/mapping-value-loses-names.md) |
| From 3,300,000 and 13,300,000 | 10,900 | Two faults of the checker, 3303284 and 3307696; stopped for [a fix](bugs/late-edit-is-lost-at-revert.md) |
| From 3,400,000 and 13,400,000 | **20,000** | **Clean**: 633,512 stages and 734,175 writes |
| From 3,500,000 and 13,500,000 | 3,200 | [One fault of the rules](bugs/host-specific-parent-keeps-reverted-value.md) |
| From 3,600,000 and 13,600,000 | 12,100 | Clean; stopped for [a fix](bugs/completion-overtakes-rollback.md) |
| From 3,700,000 and 13,700,000, with all fixes but [one of the mixes](bugs/host-without-adopted-key-is-rehearsed-with-it.md) | 15,800 | Clean; stopped for lack of time |
| From 3,900,000 and 3,910,000 | 4,000 | [Two faults of the checker](test-review.md#four-loosened-checks) |
| From 4,100,000 and 14,100,000 | 20,000 | [One fault of the checker](test-review.md#a-moved-host-that-is-unverified) |
| From 4,200,000 and 14,200,000 | Part of a batch | Stopped for a narrower correction of the checker |
| From 4,300,000 and 14,300,000, on the final rules | **20,000** | **Clean** |

The removed rules were last tried before the final five fixes. Five bugs of that time, among them [an old disk's](bugs/old-disk-blocks-revert.md), were found by other means.
The histories have no dotted or empty names, no old disk of a host, no narrowing of an envelope and no derived snapshots.
The checker predicts no final value of an edited path, and does not judge whether a rollout ends too early. Clean seeds say nothing about those.

All 42 removed rules fail, 26 within 1,000 seeds and 16 in a named case. They were run before the batch from 3,500,000. 398 further stopped histories of the old code converted without an override.

| Seed or finder | Fault | Rule now |
|---|---|---|
| 700680, 700932 | The removal of a member restored a host's own scalar. That write had two sources, so the host was a candidate that no stage could list. | The restored value belongs to the staged rollout. |
| 713448 | A rollout whose first stage was void waited forever if only reimaged hosts lacked it. | Without a passed stage, any host is a candidate. |
| 703954 | A stage whose host was edited between its write and its report skipped its bake. | Any changed leaf counts as a write. |
| 704127, 703369 | A host-specific key got a default at a revert, and a mapping with defaults counted as host-specific. | Neither happens. |
| 713810 | The agent's original of a mapping held its own earlier write of a member, which a moved host got back. | `findOriginal` |
| 10033270 | A value that a host had kept at an abort survived the revert of its own rollout. | `KeptLeaf.Origin` |
| 10047427 | The committed mix lacked such kept values. | `addKeptValues` |
| 800100 | As 700680, when the scalar looked like a missed revert. The shortcut of `isCandidate` also disagreed with `planCandidate`. | The shortcut covers no host with own values. |
| 820031 | A leaf that another rollout had removed counted as a missed revert, so the host got a later rollout's value outside that one's budget. | Only the return of the value that it had counts. |
| The migration's test | The hosts of a running rollback counted as behind, so the upgrade made them so. | They do not, and the conversion has no exception. |
| A scan of scripted cases | What the ledger saw of `org.example.sql` beside `org.example` depended on whether the agent also reported their mapping. New hosts reloaded forever. | `OmitShadowed`; the agent also adds the longer name beside the shorter. |
| The fault harness | A stage started without the rehearsed hosts that had changed. | It starts with all, or the rest is rehearsed again, and then halved. Planning it anew could starve a fleet-wide stage, in which some host always changes. |

Changed checks, for review:

| Check | Change |
|---|---|
| `test/pushsim`, seed 440077 | A rollback does not count the hosts of a halted stage that it follows. 5bbaea3b documents that yield; keeping the share would delay a revert in an incident by 2 minutes. |
| `test/pushsim`, seed 10030815 | An image with the values of its host's stage counts as their write, because no server can tell the two apart. |
| `test/pushsim`, seeds 806615 and 826548 | A released value stays the host's own after a move. An empty mapping may get its first member under a permit from before twin managed it. |
| `test/pushsim`, the order of steps | A conflicting stage may start during a step's rehearsal if the mix has its values. New: a mix has no value of a stage that never started, and a stage has its rehearsal's hosts. |
| `test/pushsim`, scripted cases with `isUnchecked` | The checker's violation no longer fails them at their end. |
| `test/faults`, `config-files` | The excuse for omitted hosts is gone. One run then had 139 violations of two documented kinds, which are now excused: 137 inert values, where the mix has the service's committed one, and 2 values that a rollback withdrew during the stage's rehearsal. |

### The audit of the checker

A reviewer (a model) that had written none of it removed each recent excuse, and read the history of its seed.

| Excuse or field | Finding | Change |
|---|---|---|
| A rollback takes a halted stage's share (440077) | General, and in the manual | None |
| An image with a stage's values counts as their write (10030815) | General. It only lets a moved host lose a value that twin had assigned to it. | None |
| A released value is the host's own after a move (806615) | General: a release leaves every value to its host. | None |
| An empty mapping gets its first member (826548) | Too wide, because it also excused the mapping's removal. Its timing was one case of a general rule. | The write must add a member. `judgeManagement` takes the managed paths of any time within a permit's lifetime, for captures, adoptions and releases. |
| A failed write | Any error of a writable file was accepted, and ended the prediction of all of `db`. | A scalar of the file must be in the way, and only its path is excused. |
| `Host.ReachedBy` | General, because nothing else tells a stage's value from an image's. But its rule was written twice, [and differently](bugs/abort-keeps-value-of-image.md). | One function |

Two excuses became wider. A moved host may get a leftover's original under a permit from before its new service managed the path (3303284).
A change that has not started has pushed no value, so a host may keep an equal one from its image (3307696). Both have had [a second review](test-review.md#four-loosened-checks).

Of the old reconciler, only the frozen apply code and its record types remain.

## What is left

- The original checker of `history/audit` fails on every seed, because a rollback withdraws other unfinished rollouts. [Its replacement](#the-audits-replacement) excuses only that.

### The audit's replacement

[The review](test-review-earlier.md#the-audit-of-a-loaded-cluster) has a narrower version. Two additions to its `check.py`. The first is in `list_allowed_values`, whose early return also gets the condition `and not is_withdrawn`:

```python
is_withdrawn = last_apply and any(a["host"] == host and a["direction"] == "reverse" and a["rollout"] not in ("", rollout_id) and last_apply["at"] < a["at"] <= at and self.get_state(rollout_id, a["at"] - PERMIT_SECONDS)[0] in (None, "started") for a in self.applies)
```

The second precedes `held = ...` in the first loop of `check_value_spread`:

```python
if any(a["host"] == host and a["direction"] == "reverse" and a["rollout"] and event["at"] - PERMIT_SECONDS < a["at"] < event["at"] for a in self.applies): continue
```

Of 17 runs, none passed the original and 10 passed the replacement, among them the last three. Six showed the faults of the table in part B, which are fixed.
In one, a hangup signal from outside ended four processes. That run also showed a revert that restored a host's drifted value, which was not examined.
