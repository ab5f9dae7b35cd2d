# Assumptions about libraries

A test that shares the code's wrong assumption passes. So the code was read, independently of its writing, against the source of
etcd raft 3.7.0, Pebble 2.1.7, renameio 2.0.2 and Prometheus's client libraries, and run against Debian's Prometheus 2.42.

## Wrong assumptions

Each has a test that failed before the fix, except where noted.

| Assumption | What happened | Fix |
|---|---|---|
| `irate` handles counter resets | It divides the idle time since boot by the whole outage. A host at 20% read 95.6% after two minutes down. | The default query drops that value. Its cost at 40,000 hosts was not measured. |
| The series that ends last is a host's current one | Range functions ignore staleness markers. A host that moved three minutes before the end was recorded in its old service. | The later start breaks the tie. |
| `--up-query` matches the hosts | A misspelled job recorded no failures, silently. | A warning. |
| Redirects drop credentials | The client keeps them for any port or scheme of the same host name, and keeps custom headers for any host. A 302 turns a query into a GET without parameters. | Only redirects that keep origin and method are followed. |
| Pebble detects corruption in its WAL | Only from `FormatWALSyncChunks`. The agent used the default, and opened without error after a flipped byte. Setting the format was not enough: the first WAL is created before the format is raised. | The format, and a flush after creation. |
| An unclassified error of `pebble.Open` is corruption | So was a newer Pebble format. A downgrade would have renamed every server's ledger away. | It is an unsupported version. |
| Syncing the ledger's parent is enough | A new data directory itself vanished in a simulated power loss. | `durable.MkdirAll`. |
| renameio is durable | It does not sync the directory. After a revert the agent could forget an original value and lose the rename. Keys, `client.yaml` and backups could vanish. | `durable.WriteFile`. No power-loss test; `strace` shows fsync, rename, directory fsync, then the state's fsync. |
| A rename keeps the file's identity | An agent running as root made a service's 0600 config root's, and replaced a symbolic link instead of its target. | The same function keeps both. |
| `tls.Config.Time` applies to our verification | It did not, so `--clock-offset` never reached certificate checks. Found by reading; no test of its own. | It is passed to `Verify`. |

The importer's tests now fill Prometheus by remote write, which can carry staleness markers. A removed target and NaN samples
behave as the stub had predicted.

## Read without a finding

- **Ready.** Term, vote and entries are one synced batch, before messages and before applying. Raft counts its own vote and
  append only in `Advance`. Using the applied index as the stored commit index is safe with fixed voters.
- **ReadIndex.** The mode is `ReadOnlySafe`. A new leader defers reads until it commits in its term; a single voter does not, but
  it commits its log before a read is submitted. Dropped requests are retried, and a read waits for the applied index.
- **Proposals** are dropped silently without a leader or over the uncommitted limit. They are retried, and commands are idempotent.
- **PreVote and CheckQuorum.** An unticked follower would hold its lease forever; `ForgetLeader` ends it.
- **Snapshots and compaction.** Raft never receives a snapshot above the commit index, so `Ready.Snapshot` stays empty. Only applied
  entries are compacted, after `Advance`. The state and the truncation share one WAL.
- **Visibility.** Pebble shows a batch before its fsync ends. Concurrent readers see only applied state, whose entries are synced.
- **Lifetimes.** `Get` values are copied before closing, iterator values are consumed before the next step, and `Batch.Reset`
  clears the index. Backups stream a snapshot; Pebble checkpoints are not used.
- **Chunks** are synced, renamed, and their directory is synced before a pin is acknowledged.
- **Range queries** are aligned to the step and have at most 2,160 points. Warnings fail the import; limits split the query.

## Live push and server, read against the promises

No path was found on which a partial or timed-out rehearsal passes, or a stage starts without verdicts.

| Finding | State |
|---|---|
| A restored backup reused rollout sequences that hosts had stored, so a lost rollout's value could override a new one, and catch-ups were skipped. | Fixed: sequences are at least the Unix time. |
| A host that had stopped reporting never confirmed a rollout that a restored ledger continued. | Fixed. |
| A recovering server could not authenticate a halt, so it broadcast none. | Fixed: it uses the tokens on its disk. |
| A request ID reused with another snapshot returned the old rehearsal. A retried snapshot deletion gave a wrong answer. | Fixed. |
| Hosts that confirmed and then disconnected were not counted per service; the recorded service overrode the agent's; a revert after an abort could grant uncharged permits; hosts recorded as down caught up without a budget. | Fixed; see [the stages of a live push](live-stages.md). |

## Delegated runs, verdict batches and snapshot format 2

These changes were read in the same way, except for `internal/model` and the benchmarks. A second reader checked the ledger and
the metrics against the source of raft 3.7.0, Pebble 2.1.7, the Prometheus client 1.25.0 and zstd.

| Finding | State |
|---|---|
| A task that waited for another task's placebo counted as using a core, while that task waited for a free core. Unless the leader granted one elsewhere, neither ended. | Fixed; the test timed out before. |
| A worker over its memory limit did not abort delegated runs. | Fixed; the test timed out before. |
| A relay queued one answer per heartbeat, without a bound, for an agent that did not read. | Fixed. The test was written with the fix. |
| A stand-in worker accepted any change whose name starts with `load-`, and its failing verdict is permanent. | Fixed: only `load-NUMBER`. No test of its own. |
| `segmentio/encoding/json` has no nesting limit, so a worker's result with four million brackets overflowed the leader's stack. | Fixed; the test's input crashed the process before. |

Read without a finding:

- **The absence cache** is filled only before a batch's first write. Every `Set` removes its key, and installing a state clears it.
- **`MaxCommittedSizePerReady`** only splits committed entries over more `Ready` values. Reads still wait for the applied index.
- **Hijacked connections** outlive `http.Server.Shutdown`. A worker session is closed when the leader's term ends.
- **Access.** The session, announcement and chunk arrival routes need the worker, operator and server role respectively.
- **Decoders.** Verdict batches, packed chunks, job results, assignments of LPs and session messages each have a fuzz target.

## Remaining limits

- Pebble cannot tell corruption in the last 32 KiB block of a WAL from a torn tail. A replicated ledger treats that as an old disk.
  A single server, or an agent, silently returns to an earlier state. One host's whole WAL may fit in that block.
- Two restores of one backup have the same cluster ID, so their data directories must not be mixed.
- `up` is 0 between a host's shutdown and its removal from service discovery, which replays as a failure.
- A snapshot's stored summaries and `recording_digest` are covered by its ID, but are not compared with its samples.
- A canceled task continues a shared run for which another task waits, so aborting it frees no memory until that run ends.
- A draining worker does not wait for delegated runs. Their tasks repeat them elsewhere.
