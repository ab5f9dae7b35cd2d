# Sick servers, certificates and backups

## A follower that keeps restarting

Each new boot ID recreated every replica's Raft node, so each restart cost an election, and a 4 s bake never ended beside a follower
that restarted every 3 s.

| Option | Result |
|---|---|
| Back off the restarts in the systemd unit | Rejected: the elections remain |
| Let the leader ignore the boot ID | Unsafe: it would count an acknowledgement that the disk has lost |
| The leader resets only that peer's match index | Chosen. etcd raft has no call for it, but removing and adding the voter does it. 2f voters have the same quorum as 2f+1. |

Messages that Raft has produced but not sent must leave with the old boot IDs, so the replica drains them first. Candidates still restart.
On 2,500 new fault schedules each for 3 and 5 replicas (741,048 acknowledged commands; 29,506 empty and 21,382 old disks) there was no violation.

## A stalled disk

Only the blocked event loop published the replica's status, so a deposed leader kept its workers. Pebble's own stall detection needs its
default file system, and reports only disk operations. A watchdog on the loop covers every cause. It publishes `stalled` instead of exiting,
because a process in uninterruptible I/O cannot exit, and a restart needs the recovery barrier.

## A leader that is low on disk

Handing over leadership would not help an upload that reaches that server. It now stores a chunk on its peers when its own disk refuses it.

## Certificates

Expired certificates blocked new connections, and so `twin halt`, while old connections kept a rollout going. Accepting an expired
certificate for halts would send a token to an unverified server. So the accepting side closes every connection whose handshake would now
fail. The same rule ends the connections of a replaced authority.

## Backups

A backup suspends chunk collection on its server. Pins on all servers were rejected: they would need an expiry and a majority. A chunk that
every server has lost is recorded in the archive, because one loss otherwise prevented all later backups.

Two corrupt disks of three cannot recover automatically: the third may lack an acknowledged entry, and only an operator can accept that.
`twin backup create --data-dir` reuses the restore path for it. It applies the whole log in a discarded batch, since applying is not synced.

## Chunk maintenance

Every 5 s each server decoded the chunk list of every snapshot. An incremental pass would need reference counts in the ledger and a
migration. The interval now grows with the number of chunks instead. Uploads replicate by themselves, and a start makes a pass at once,
so the interval only delays collection, and the catching up after a partition.

## Leads that showed no bug

| Lead | Check |
|---|---|
| Backups with process controllers | On three real servers, a controller was upgraded and the backup restored. With an empty worker, a replay, new rehearsals and the revert succeeded. |
| A failed write, a diverged replica, a replaced server | `TestFailedWriteStopsReplica`, the ledger's test of `ErrDiverged`, `TestReplaceReplicaAtNewAddress` |
| TLS and roles | A real server and relay refused TLS 1.2. `TestEveryRouteEnforcesItsRole`, `TestContradictoryResultIsNotSaved` |
| Limits and sign-in links | A real server refused an excessive body, nesting, header and long poll with the documented codes. `TestRateLimitIsPerSubmitter`, `TestSignInLinkWorksOnceOnEveryServer` |
| A derived snapshot without its parent | [deleted-recording-returns](bugs/deleted-recording-returns.md) covers those that a server derives. An uploaded one lists all its chunks. |
| The Debian package | Only read, not installed: its scripts enable nothing and delete nothing, and only the agent's unit has no `User`. |
