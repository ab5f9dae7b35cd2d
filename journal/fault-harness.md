# The fault harness

## Problem

The seeded simulations drive each step function with a simulated disk and network. They cannot show that the processes, with
Pebble, TLS and the HTTP layer between them, keep the promises. Both bugs that the harness [found](promise-audit.md#findings) were there.

## Choices

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Cuts | One proxy per listener; the kernel names the dialing process. No privileges, and each direction separately. | Network namespaces need root. A proxy per pair fails because workers learn their peers' addresses from the leader. |
| Full disks | A tmpfs that is shrunk, in a user namespace. It is optional, because containers often forbid that. `RLIMIT_FSIZE` gives failing writes everywhere. | Filling the real disk |
| Client | Its own HTTP client, plus the real CLI for rehearsals and halts. Timeouts start at 0.7 s, so abandoned attempts race with their retries. | The Go client hides attempts. |
| A lost verdict | It would be computed again with the same content, so the write-once value includes its statistics. Tokens and the policy add fast, directly acknowledged writes. | Comparing only digests |
| Schedule | Every plan once per round, in seeded order, with all roles concurrently. Some plans are sequences aimed at one mechanism. | Independent random faults rarely form a stale majority. |

## Results

A fault is one fault on one process. All runs have 4 workers, 2 relays and 220 hosts, and 3 or 5 servers.

| Runs | Commit | Faults | Requests | Verdicts compared | Resumed checkpoints | Stages | Halts | Slowest halt | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 16, each on a 4-core machine | 441776e | 5,672 | 642,224 | 55,498 seen; one run's check ended early | 633 | 3,442 | 1,955 | 557 ms | 3 runs, from 2 bugs |
| 8, `scripts/check-faults 11`, on a loaded 32-core machine | 7780b84 | 1,544 | 191,078 | 19,680 | 282 | 1,270 | 622 | 266 ms | None |
| 14 machines, 3 servers | 441776e | 61 | 38,638 | 5,740 | Not counted | 413 | 147 | 230 ms | None |
| The same machines at the same time, 5 servers | 441776e | 86 | 44,785 | 5,140 | Not counted | 515 | 156 | 33 ms | None |

The separate machines had 20 power losses, which discard unsynced writes, and 23 partitions, 15 of them one way. Seven power losses
hit all servers at once; four of those interrupted a snapshot upload to the smaller cluster, and three one to the larger. That run
precedes the storage fix, and had no control with `fsync` removed. The [second audit](promise-audit.md#second-audit-after-the-last-product-change) has both.

## Planted bugs

| Bug | Check | Faults in the run | Violations of that check |
|---|---|---|---|
| A checkpoint drops its crossing events | `determinism` | 20 | 8 |
| Acknowledge before the majority | `linearizability` | 8 | 1 |
| Skip the recovery gate | `linearizability` | 9 | 8 |
| Pass the gate on one reply | `linearizability` | 9 | 20 |
| Read without the leader's index | `linearizability` | 7 | 6 |
| Acknowledge a snapshot without replicating it | `chunks` | 7 | 3 |
| A canceled rehearsal passes | `false-pass` | 4 | 38 |
| A start ignores its rehearsal | `gate` | 8 | 1 |
| A stage ignores the policy | `gate` | 40 | 24 |
| A budget is one too large | `budget` | 2 | 6 |
| Rollouts do not share budgets | `budget` | 15 | 46 |
| Agents drop halts | `halt-latency` | 6 | 184 |
| Permits last 8 s | `halt` | 120 | 15 |

Detection depends on timing, and two bugs were missed once. The late permits showed once in 184 faults with random halts. Halting
right after pausing the agents made it worse, 0 in 120, probably because the halt overtook the delayed requests. Halting 0.3 s later
gives the row above. The unreplicated snapshot was missed by a fast rolling erase, so it now runs under slower erases. The ledger's
fifth planted bug, ignoring boot IDs, needs one acknowledgement delayed across a restart; only the ledger's simulation runs it.

## Mistakes in the harness

- The checker assumed that a rollback starts again at the first stage's budget. The pusher's contract gives it the largest forward
  budget so far, and the check now uses exactly that. This is a looser limit than the guess.
- The snapshot model was a multiset, so storing one snapshot twice looked like a violation.
- The workload could leave a policy that no rollout satisfied, and all final reads shared one timeout. Both looked like stalls.

## Reaching delegated runs

After single runs were delegated between workers, the harness still passed, but the logs of its first two minutes showed no
failed delegation: many of its runs take under a millisecond. It also announced no upload. Each step below ran once or twice.

| Step | Result |
|---|---|
| A client with new harmful changes on 800 hosts, and faults on workers whose messages are delayed | 1 delegated run failed in 40 worker faults |
| The plan itself submits such a change, 20 to 300 ms before its fault | 18 of about 1,500 failed in 101 faults |
| A planted bug drops the records of differential delegated runs | Missed: these changes reach so much of the fleet that their replicates are full runs |
| Half of the changes harm only one service | Detected in 1 of 3 runs of 18 faults, and in 2 of 2 runs of about 50 |

Only half of the uploads are announced, because early downloads copy chunks between servers and could hide a missing replication.
Six older planted bugs, at least one for each promise, were run again and detected.

A build with two more log lines showed what a run of 41 faults contains: 306 delegated runs, 70 downloads that fetched announced
chunks, and 727 verdict commands. Only 77 of those held several verdicts, and none more than four, so large batches never meet its faults.

## Reaching large batches and skipped heartbeats

`test/faults/saturation` uses the same injector with 240 stand-in workers. No test machine is sure to save 5,000 verdicts a second, so
that threshold became a server flag. In six runs on one to three cores, a round of faults had only 2 to 12 batches of over 64 verdicts,
so the test adds rounds until it has seen one. It detected a planted bug that acknowledges, but does not write, the verdicts after a batch's 64th.
A unit test covers the split at 256 KiB.
