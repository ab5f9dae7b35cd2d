# Worker transport, failure detection and recovery

Unless marked quiet, figures are from a shared 32-core AMD EPYC VM that had other work on it.

## Problem

A split run needs reliable delivery between all of its workers. Any of them can die, pause or be cut off one way, and
that must be noticed within 2 s, for runs of 2 to 200 workers.

## One multiplexed connection that is never repaired

Batches, run control, checkpoints and chunks share one TLS connection per pair. A lost connection fails the attempt
instead of being replayed: checkpoints already recover from a dead worker, and a second mechanism would be exercised
too rarely to be trusted. The framing is our own because `Send` must never wait for the receiver, which HTTP/2 flow control
does not offer; HTTP/2 was not measured. An attempt starts in two phases (all ready, then start), so a batch for an unknown
attempt is always stale and is dropped without buffering.

## Pings

| Option | Quiet storm on 200 processes and 16 cores, 16 time units |
|---|---|
| Every connection pings every 300 ms (v0.1.0) | 25% of the run after 14 s; 169 core-seconds for 220,000 remote events |
| Only connections with a stream ping; the others only while GVT stands still | 87% after 10 s; 128 core-seconds for 704,000 remote events |

The guess was that 133,000 pings a second would cost two or three cores. They cost more than the run.
The second option is sound because the coordinator has a stream to every worker, which finds dead workers, and a batch lost
between two live workers always stops GVT. The machine's other load differed between these runs, so take the ratio as rough.

A second wrong guess was one 1.75 s timeout for a whole dial. The 19,900 simultaneous handshakes of a 200-node run exceeded it
and failed 16 attempts in a row. The TLS handshake now has 10 s, and only a caller that opens a stream gives up early.

## Time to notice and resume

Longest GVT stall of `twin bench phold --tcp --partitions 4 --end 768 --checkpoint-interval 200ms` with one process
signalled after 0.8 s. It includes detection, the restart and catching up. All six digests were equal.

| Signal | Three runs |
|---|---|
| SIGKILL | 0.09, 0.11, 0.19 s |
| SIGSTOP | 1.60, 1.78, 1.82 s |

## Coordinator failure

The alternative was an election among the run's workers. But the task, with its control runs and verdict logic, lives on the
coordinator too, and the leader reassigns tasks in any case. So the leader passes the checkpoint holders from the last
heartbeat to the next worker, and there is no second protocol. Two copies survive the coordinator and one holder failing
together. Any checkpoint with the right key is valid, by determinism, so a stale coordinator needs no fencing.

## CPU accounting

Thread clocks would omit garbage collection, TLS and socket goroutines. The process clock is split among the running activities
instead. On a worker that did nothing else, a reference rehearsal reported 19.82 core-seconds and the process had used 19.85.

## Memory limit

A reference rehearsal on one 4-core worker with empty caches, one run each. The default limit is 8,192 MiB.

| `--memory-mib` | Peak resident | Core-seconds | Tasks aborted or refused | Result |
|---|---|---|---|---|
| 8,192 | 739 MiB | 18.0 | 0 | pass |
| 700 | 639 MiB | 19.8 | 0 | pass |
| 450 | 433 MiB | 23.7 | 0 | pass |
| 300 | 329 MiB | 29.2 | 64 | pass |

The last row is over its limit: the tenth that is left for memory outside the Go heap is less than the 60 MB executable.
Enforcement is by sampling every 50 ms, so it is not a hard bound.
