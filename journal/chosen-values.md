# A host gets only a value that somebody chose and rehearsed

## The problem

Testers showed 24 bugs of the push core in 0.5.0, most in plain use: aborted values and those of terminated hosts became defaults, reverts restored reverted values,
and stages were rehearsed without values that hosts held. The simulator was clean on 20,000 seeds, because its checker accepted whatever the product committed.
`Host` had grown by about one field for each earlier bug, so the aim was rules, and no further field.

## The rules

| | Rule | Place in `internal/push` |
|---|---|---|
| 1 | A host is in the fleet if it is connected or reconnecting, is in the newest recording, or is a controller agent. That decides votes, shown drift and live mixes. | `plan/state.go` |
| 2 | A start never changes a managed default. In an adoption every verified host of the fleet counts, but a value that a rollout delivered gets no vote. | `plan/start.go` |
| 3 | A rollout's stored keys stay whole until its revert begins, and reverted rollouts count on neither side of a later revert. | `plan/revert.go`, `records/mirror.go` |
| 4 | A write after a rollout's end obeys failed catch-ups and its zone's limit. A missed rollback stays one unless a later rollout is complete. | `plan/write.go`, `plan/usage.go`, `plan/lastpush.go` |
| 5 | Learning a host's zone is no move. | `revision/revision.go` |
| 6 | `Host.Writes` is the record of what twin replaced, and a move undoes exactly that. An uncertain write becomes drift. | `plan/replaced.go` |
| 7 | A host whose agent has lost its data directory since the stage began is no evidence. | `plan/listing.go` |
| 8 | A step needs verdicts for each file that a host may have, and for each controller agent's values. A related change during the rehearsal voids them. | `plan/live.go`, `gate/queue.go` |

All new fields of records are optional, so 0.5.0 reads them during a rolling upgrade.

## Options that were dropped

| Option | Result |
|---|---|
| Only drifted hosts vote | It still counted terminated hosts. Edits that a start had saved as overrides could never become the default, and it failed `TestRevertOfAPushOverALostRolloutRestoresItsValue`. |
| Revert only in reverse order | It deletes both mechanisms of rule 3, and passes search A. But it refuses the revert of a superseded rollout's other keys, and stored ledgers can have that order. |
| A new record of each leaf's original | `Writes` suffices, at the same cost. |
| Count an unreported first permit as applied | It fails seed 10030815, in which a new image has the permitted value. |
| Wait for the report of an unconfirmed write | A dead host would block its services. |
| Refuse a start while controller agents differ | It misses differences after the start, and in other services. |
| Void every pass after any intervention or recording | Those never stop in a large fleet, so slow rehearsals would never count. |

Rule 5 gives a host a config that `ListScopes` does not list, until the next commit stores it under the zone. Its callers either search all listed configs for a value or a source,
which the derived config takes from two listed ones, or select the config by the host's own scope. The simulator did neither, and failed seed 899 until it did.

## The searches

`test/pushsim/specification_test.go` has histories with two keys and no message faults, whose checks need no exemption.

| Search | Failing seeds of 150 in 0.5.0 | Now |
|---|---|---|
| A. Revert all rollouts in random order. Every file is then the original. | 38 | 0 |
| B. The default is the majority at the first start, then the last completed value or an adopted majority. | 18 | 0 |
| C. Some live mix of each step has each modelled value of the files, and no rollback came between the rehearsal and the step. | 146 | 0 |
| D. Under a halt and without a worker, repeated reverts restore every host that has missed a rollback. | 141 | 0 |
| E. No value completes before its last host has had it for a bake, however rollouts supersede each other. | 106 | 0 |

The checks of C also run in the general histories, but 200 of those did not reach either fault: few hosts are cut off between a write and its report.
Further general histories then showed two faults of the new rules: a later stage of a host hid its earlier permit (seed 26000995), and a move deleted a key of a new image (26000732).
D found that the first version of rule 4 was incomplete, in over 30 of 150 seeds.
