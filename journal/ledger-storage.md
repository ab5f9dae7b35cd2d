# Ledger storage, state transfer and chunk deletion

## One Pebble database

The log and the state share one WAL. A power loss then leaves a prefix of the writes, so applying needs no fsync and the commit
index is not stored. All proposals that arrive during one fsync share the next: three replicas on one disk save 488 to 574
verdicts a second for one client, and 9,200 to 11,300 for 5,000. The need is about 200. Commands are therefore plain JSON, although
it takes 29% of the CPU profile. bbolt and asynchronous Raft storage were not tried.

Behavior of Pebble 2.1.7 and etcd raft 3.7.0 that the code depends on:

- After a failed commit, Pebble calls `Logger.Fatalf` and, if that returns, reports success. Our logger stops the node and blocks.
  To avoid getting there, a replica suspends itself under 64 MiB of free space. On a filled tmpfs it did, and resumed by itself.
- One `Ingest` of tables with range deletions replaces state, log and metadata atomically, and leaves open snapshots unchanged.
  Tests check both, the first with a power loss before every file operation.
- Raft expects a snapshot inside a message. Ours carries only a position; the follower downloads the state, and the leader reports
  the snapshot as failed at once, so that it keeps probing.

## Ten million verdicts

Verdicts of about 900 bytes, 4.0 GiB on disk. Single runs on a shared and heavily loaded machine.

| Measure | Result |
|---|---|
| Peak RSS of one replica that saves them all, restarts and writes a backup (6 threads) | 351 MiB |
| Restart of one server; of all three (3 runs each) | 0.11 to 0.26 s; 0.31 to 0.41 s |
| Recovery of an empty server; its peak RSS | 43 to 45 s; 60 to 63 MiB |
| Peak RSS of its donor | 943 MiB |
| The same with glibc limited to 2 malloc arenas | 308 MiB |

Wrong guess: that a streamed transfer with a 128 MiB block cache needs little more than that. With cgo the cache is allocated by
malloc, and the scan moves between threads, whose arenas keep what was freed. `malloc_linux.go` sets the limit.

## Deleting chunks during an upload

An upload skips the chunks that a server has, while a deletion may be collecting the same chunks. A grace period alone makes safety
depend on clocks and pauses. Registering uploads in the ledger needs an expiry for abandoned ones, so it has the same problem.

Chosen: the ledger counts deletions. An upload reads the count, durably pins its chunks under it on a majority, and commits only
if the count is unchanged. A collector reads the references and the count together, and honors pins with at least that count. An
upload under an older count has either committed, so its chunks are referenced, or will be refused and repeated. The 30-minute
grace period only spares slow uploads an error.

## A gap in the writes

The fault harness lost a whole ledger with never more than f bad disks. One replica had lost the end of its manifest and
the WAL of a state transfer. Pebble opened it, and a later WAL supplied current metadata and log entries, so it passed the gate
without its state and later donated that state. We had assumed that any lost range of writes leaves a gap in the Raft log. A state
transfer does not, and neither does a WAL that holds only applied commands.

| Option | Result |
|---|---|
| An ID per state transfer | Not built: it misses the second case |
| A running checksum of the state | Not built: checking it at start would scan 10 million verdicts |
| Each write deletes the previous write's marker key, numbered from 1 again after a transfer | The reproduction still failed: later writes deleted the stale marker |
| The same, numbered continuously (chosen) | Both cases are detected at start, for two small operations per write |
