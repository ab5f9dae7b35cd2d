# Verdicts per second at the leader

## Problem

On 896 one-core machines the leader saved about 2,500 verdicts a second and the workers were a quarter busy
([many-machines.md](many-machines.md)). 128 cores answered 28.5 changes a second, which is 4.5 core-seconds per change, so 1,000 cores
produce 11,000 verdicts a second, and more as runs get faster. With six of the leader's eight cores, 20,000 a second allow 0.3 ms each.

## Method

`twin bench workers` runs stand-ins: the real session and task table, with sleeps in place of runs. Their mean costs are set so that the load benchmark's
mix takes about 4.5 core-seconds, and their verdicts imitate 30 real rehearsals (0.9 KB each with statistics; 2.4 KB for a harmful change). They load no snapshot and
delegate no run. On six shared cores, 1,000 of them reproduced the limit: 2,118 verdicts a second, 216 busy cores, 1.16 ms of leader CPU per verdict.

"Separate machines" below means three servers and a client with 8 cores each, and 3,000 stand-ins (1,000 active) on 20 or 40 other machines, over
user-space tunnels with a round trip of 2 to 3 ms. Those figures are single runs, and the machines differ in speed.

## Where the time went

No part dominated. HTTP/2 and Connect took about 40% of the profile, applying entries 10%, proposing them 12%, client requests 15%, garbage collection 13%.
So most parts had to change:

| Change | Gain |
|---|---|
| Sessions on an upgraded connection with one write per step; one compressed ledger command per step; stored verdicts copied into the answer; no scan of the queue per submission; inputs queued instead of waiting for the scheduler's mutex | Together 1.16 to 0.62 ms per verdict |
| Validate a fleet-wide change once per distinct service configuration | 0.62 to 0.52 ms. It had become a third of the profile. |
| 4,096 results may await the ledger, not 256 | 6,000 changes on separate machines in 23.4 s, not 33.3 s |

Single changes removed from a build shortly after 1e68d62, on six shared cores, two runs each. All processes compete for those cores, so this shows CPU time, but not what is gained by waiting less.

| Variant | Leader CPU per verdict, ms |
|---|---|
| Nothing removed | 0.315, 0.314 |
| One ledger command per verdict | 0.463, 0.426 |
| Validate every service (after resolving one had become faster) | 0.352, 0.350 |
| `encoding/json` for records and results | 0.336, 0.338 |
| A write for each acknowledgment | 0.271, 0.323: no gain shown, on loopback |
| The scheduler pauses four times as long as a step, not once and at most 2 ms | 0.312, 0.285 |
| A fixed window of 256 | 0.288, 0.276 |

The last two make larger steps, which are cheaper, and workers wait for them. The window is not a larger constant, because 4,096 results are
more than a second of a small server's work, and submissions wait behind them. It is what the ledger has saved in the last 0.3 s.

## A saturated leader waits for its own goroutines

On separate machines, 8,000 changes then took 32.9 s (12,200 verdicts a second). The window was full although the ledger's event loop used under half a core.
The machine was 78% busy, and the loop was waiting for a synced write in 17 of 38 stack samples.

| Guess | Result |
|---|---|
| The disk | Wrong: the same rate on tmpfs |
| Garbage collection | `GOGC=200`: 7% less CPU, the same 32.9 s, and 1.65 GB instead of 1.16. Not the default. |
| Looking up a batch's keys on several cores, which had been added to shorten the loop | It was a loss: 28.4 s without it (in c6dca90, removed in ada449d) |

A synced write passes through Pebble's goroutines, and the likely cause is that each handoff waits behind thousands of session goroutines. So the loop now does more
per synced write and less per verdict. Accepting a rehearsal scans once for its verdicts and caches their absence, a step applies up to 384 KiB, the window
went from 0.15 to 0.3 s, and standby workers of a busy leader skip four heartbeats in five. These four were measured only together, and only on one machine:
`GOMAXPROCS=8 CHANGES=8000 WINDOW=10s scripts/bench-servers --speed 4`, on 32 cores that ran nothing else. Each pair of rows ran alternately.

| Commit | Verdicts a second | Leader CPU per verdict, ms |
|---|---|---|
| d925607, before this work, with 1,500 changes | 5,781, 5,580, 6,064 | 0.93, 0.98, 0.91 |
| 1e68d62 | 18,307, 18,311, 18,824 | 0.33, 0.33, 0.32 |
| dc6c8d3, before these four | 17,286, 16,916, 20,410 | 0.34, 0.33, 0.29 |
| 353022a | 14,262, 26,195, 25,081 | 0.32, 0.25, 0.26 |

The host withheld 273 CPU seconds during the first run of the last row, and 30 and 53 during the first two of the row above. On separate machines,
d925607 saved 3,950 a second.

## Leader changes

A follower used to redirect workers to the failed leader until it noticed the failure, so each worker repeated TLS handshakes during the election. Each of a
client's thousands of long polls dialed a connection too. Now a worker names the server that it cannot reach and the follower holds it, a client makes four dials at a time,
and the new leader loads the backlog on all cores. These three were measured only together.

| 3,000 workers under load | Result |
|---|---|
| Leader killed, six shared cores, before | 6.3 s without an answer, and two elections |
| The same, after | 1.4 s, one election |
| Leader paused, separate machines | New leader after 0.9 s; all workers connected and 8,000 verdicts a second after 3.2 s |
| The processes of 100 of 1,000 imitated machines killed | 715 busy cores in that second, 871 in the next |

No run on separate machines had an election without a fault.

## Worker time

`go test ./internal/scheduler -run - -bench Saturation -benchtime 1x`, in virtual time with the same costs, at c6dca90:

| Workers x cores | Changes | Time in candidate runs | Control runs | Most on one worker |
|---|---|---|---|---|
| 16 x 8 | 1,500 | 89% | 76 | 8 |
| 1,000 x 1 | 12,000 | 87% | 1,258 | 3 |
| 1,000 x 1 | 1,500 | 42% | 1,456 | 4 |

Extra holders were expected to be the loss, but they cost about 1% of the long burst. The short burst keeps all cores busy for 6 s and then waits 9 s for a few
long tasks, which this simulation does not spread over idle cores. A comparison per core needs the same work per core.

## The leader's memory

With 180,000 queued tasks and 3,000 sessions, a profile showed 360 MB of live heap and 147 MB of stacks, and the collector's headroom
nearly doubles that. Tasks took 86 MB, and Pebble's cache 81 MB. Three parts served nothing:

| Retained | Size | Change |
|---|---|---|
| Each rehearsal's list of scenarios, through a pointer into the enclosing struct | 28 MB | Copy the input |
| Write buffers of HTTP requests, among them the upgraded ones | Up to 29 MB | Serve the session after its handler has returned |
| A goroutine per rehearsal, for its timeout | 4,200 of 14,500 stacks | A context deadline |

They were measured only together, with `GOMAXPROCS=8 CHANGES=8000 WINDOW=10s scripts/bench-servers --speed 2`, alternating. The peak fell from
1,076, 1,112 and 1,110 MiB (91a6196) to 1,030, 956 and 938 MiB (9225b33); the host withheld 38 CPU seconds in the first of those.
A soft memory limit was not tried: with a longer queue, the collector would take up to half of a saturated leader's CPU.

## Not built

| Option | Reason |
|---|---|
| A scheduler shard per 256 workers | Steps take 3 to 7% of the leader's CPU. Shards would divide that, and not the ledger. |
| Sessions on the followers | Sessions take a quarter of it. A follower's failure would then interrupt workers, and each task would wait for another round trip. |
| Several tasks per message | At most the same quarter. Short tasks leave the queue as they arrive, through the spare slots, which also hide the round trip: 90% of the cores were busy at the reference speed. |

Beyond these, the limit is the event loop, which applies every verdict on one core. A much higher rate probably needs several ledgers.
