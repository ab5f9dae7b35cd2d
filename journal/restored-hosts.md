# The hosts after a restore

Six bugs had one cause: the rules could not tell a record of the backup from one that a host had confirmed since. They guessed from
`HasWritten`, from the newest recording, or from "the ledger was ever restored".

## Rules

`Host.RestoreCount` is the number of restore halts that the ledger had at the host's last report. `internal/push/plan/restore.go` has all rules.

1. In the first report after a restore, each difference that the record does not explain is drift: on an unknown, a moved or a reimaged host, and in a released key.
2. Only that report makes drift a lost value. Lost values refuse reverts and stop a running rollout of their key. They are part of the drift, so an adoption ends both.
3. A host votes only if it is connected or has reported since.
4. A stage of the backup is repeated on the hosts that got the values in lost stages.

## Telling a replaced host from a new one

| Option | Result |
|---|---|
| Every unknown host under the restore's halt has drift | Not built. A host that an autoscaler starts during the halt would have its image's values adopted as overrides, and a host that reports after the resume would still be rewritten. |
| A counter in the ledger with the position of the restore | Not built. The restore of a 0.5.0 backup must write 0.5.0's bytes, so it could not set the counter. |
| The agent's first request has no key unless a ledger has named one (chosen) | It works with the agents of earlier releases, and after the resume too. It costs one write for each new host of a restored ledger. |

Alone, the chosen rule misses an agent to which the lost ledger named no key at all. `TestRestoreOfARandomHistoryChangesNoFile` found that in 1 of 60 histories,
in which the only managed key was released and `fleet.yaml` stated none. So an agent of 0.6.0 also stores and reports whether it was ever answered, which costs one write of its state.

A first version recorded the new disk only after the challenge. The challenge's reply already names the keys, so a reimaged host showed as drift.
`Host.LostPaths` became part of `Host.Unexplained`, which made `storeCommitted` erase it at the next start, until that spared the leaves that are still drift.
