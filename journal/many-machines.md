# 200 and 1,000 machines

All machines were virtual, with one AMD EPYC core and 4 GiB; the three servers and the client had 8 cores each. Traffic went through
a user-space tunnel on each machine, with a round trip of 2 ms. Some machines were half as fast as others. Most figures are single runs.

## Snapshot distribution

On 200 machines, a drain of 200 changes took 25 s, and 12 s of that went to distributing 34 MB in 878 chunks. Every machine advanced
in step with the root of the tree, which was one of the slow ones and had no idle time.

| Change | Seconds until every active worker has loaded a new snapshot |
|---|---|
| None; two active workers per machine | 8.6, 9.1, 9.7, 10.3 |
| 128 requests in flight, download before decoding, one system call for many TLS records | 8.9, 9.0 |
| The same with `GOMAXPROCS=1` (not kept) | 8.6, 8.7 |
| The second row with one active worker per machine, and transparent huge pages | 6.8 |
| The same with 13 trees | 7.5, 8.7, and under 5.9 by coarser polling |

None of the three code changes shows a gain above the noise. The guess that system calls and window size were the cost was wrong: a chunk
costs each machine several milliseconds, and the time is that of the slowest path. The trees and the earlier download were kept because they
bound how many machines a slow one holds back; with them, 996 machines had a 340 MB snapshot after 49 s, and 200 machines with one tree after 59 s.
Fewer and larger chunks are the next thing to try.

## The leader outran its ledger

With 996 machines, 1,500 changes at once got 329 answers. The leader changed every few seconds, and each change brought
2,000 TLS handshakes to the next leader.

| Change, on 896 machines and with arrivals over 15 s | Answered | Observation |
|---|---|---|
| Raft timeouts six times as long (not kept) | 366 of 1,500 | One leader throughout, but 39,000 results awaited the ledger, and submissions timed out behind them |
| Start no task while 256 results await the ledger | 1,500 in 37.6 s | No election; the leader used 3.1 cores |

The cause was a missing bound: a result freed its core at once, so the cluster produced verdicts faster than they were replicated.
The simulated cluster of [scheduling.md](scheduling.md) had not shown this, because its drains had only 10,000 verdicts.

The leader now limits the cluster to about 2,500 verdicts a second, with the workers a quarter busy. More needs fewer messages
per verdict: several scenarios per task, or sessions on the followers. Both drains of 200 changes on 996 machines were made before this fix,
and both lost their leader without any fault: 32 s with three workers per machine, and 12 s with two.
Heartbeats of 2,988 idle workers took 1.1 cores of the leader and 0.6 of its tunnel.

## 400,000 hosts: target missed

A decoded snapshot takes 1.3 GiB, so two active workers do not fit on a machine. The scheduler now activates workers beyond a machine's
cores only within its memory, a worker evicts the old snapshot before it decodes the next, and a cached control run no longer retains its snapshot.

| Burst of 20 | Longest wait | Single-service changes | Loaded everywhere after |
|---|---|---|---|
| 200 machines, empty caches, runs split across machines, no fault | 187 s | 51 to 94 s | 59 s |
| 996 machines, empty caches, 100 lose power | 122 s | 44 to 68 s | 49 s |
| 996 machines, the next window, 100 destroyed | 97 s | 22 to 64 s | about 28 s |

The target is 30 s, and more machines cannot reach it. The longest runs take 10 to 15 s on one core. A fleet-wide change needs up to six in a row:
control and candidate, for the first pair and for each of two batches of replicates. With ten times the services, chance violations
are nominated in many more scenarios. Reaching 30 s needs one run to be several times faster, and these did not do that:

| Idea | Result |
|---|---|
| Split the run across machines | Slower; see [partition-count.md](partition-count.md) |
| Give the generated fleet ten times the control-plane rates (not kept) | Three longest controls: 33.8 s to 31.3 s. The backlog was not the cause of the cost. |
| Select a stage's hosts with a heap, not a sort of all hosts | Kept: it removes 50 sorts of up to 400,000 hosts from a staged run. Not timed by itself. |

Three of these six harmless fleet-wide changes were blocked, two of them by `push-during-zone-loss`. That was before fleet-wide
changes got a second placebo; with it, at e4ef44a on one machine, 5 of 6 other harmless fleet-wide changes were blocked. This is
not diagnosed. The likely cause is that the replicate test's error rate per service is fixed, while ten times as many services are tested.

## Halts with one connection per host

40,000 stand-in agents with a connection each, started at once against 20 one-core relays, never all connected: dials and handshakes timed out and
were repeated within a second. A halt in that state took 22.5 s. With 100 hosts per connection they connected within seconds.

After a relay's concurrent handshakes were bounded and an agent's second link delayed (244eed0), all 80,000 connections were up
after 20 s; the agents then ran on 16 larger machines, not 160. But the heartbeats of 4,000 connections leave such a relay machine under 40%
idle, and seven halts took 2.0 to 4.8 s. The benchmark's time limit interrupted an eighth, whose time is unknown. On 8 relays of 8 cores, the agents
connected in 4 s, and ten halts took 0.5 to 1.4 s.
[halts-and-permits.md](halts-and-permits.md) has the fix.

## After the redesign

The sections above describe 311e6e8 and earlier. Each limit then got its own work: [the verdict rule](verdict-background.md), [the leader](throughput.md),
[runs in a row](critical-path.md), [the model](model-speed.md), [snapshots](snapshot-format.md) and [the storm](restart-storm.md).

| Measure | Before | After |
|---|---|---|
| 128 cores: p99 in bursts with a fault; saturated changes a second | 6.5 s; 28.5 | 3.2 s; 48 (ea17a7b) |
| Storm on 200 machines: GVT stall; with a power loss | 1.24 s; 3.8 s | 0.66 to 0.75 s; 0.94 to 1.16 s (ea17a7b) |
| Drain of 200 changes on 200 machines | 25 s | 6.5 s (ea17a7b); 6.2 s on 180 (110c9e1) |
| 400,000 hosts on 200 machines: longest wait | 187 s, no fault | 35 to 40 s while 20 lose power (a188829) |

These are different clusters, not alternating runs. The first row's servers had 4 cores before and 8 after, and its worker fault was a power loss before and
a freeze after. Two more bursts on 128 cores are not counted, because no fault arrived during them. One more burst at 400,000 hosts took 45 s: my script
paused the client after it had announced the snapshot, so the workers downloaded nothing during the upload.

From the start of an upload, 340 MB take 21 to about 27 s to load everywhere, however long the upload is. So a faster upload lengthens the measured wait. Most of that
time is one core's work to receive, forward and first touch the bytes; shipping fewer would need lossy telemetry.

### The second attempt at 1,000 machines measured nothing

279 core-hours remained for it. I expected 780 more machines to start in 500 s, from the rate of the first 200. They took 660 s, and copying the binary
took 85 s more. That reached the deadline in my script, which gave the machines back before the first benchmark. 600 machines would have left several minutes.

What is known about 1,000 machines is therefore indirect. With stand-in workers, the servers save 14,100 verdicts a second, and 70% per core needs
13,100. The distribution trees would be about one level deeper.

## With the mesh and model version 4

[The mesh](snapshot-distribution.md), [earlier replicas of long controls](critical-path.md) and [fewer replicates](verdict-groups.md) brought the large burst under 30 s.
All figures are from fa50aaa, on new seeds.

| Measure | Before | After |
|---|---|---|
| 400,000 hosts on 200 machines, of which 20 lose power: longest wait | 34.9, 34.9, 39.6 s | 23.2, 20.3, 20.7 s |
| Cost of its fleet-wide changes, relative to the reference fleet | 13.0, 18.6 (no fault) | 23, 12.4, 24 |
| 128 cores: p99 in bursts with a fault; saturated changes a second | 3.2 s; 48 | 2.5 s; 44 |

These are different clusters and seeds, and the table overstates the first gain. In the only comparison on one cluster and seed, the old build took 28.0 s and the
new one 17.7 s, after an upload that was 1 s longer. The worker fault on 128 cores was a freeze before, which is harder, and a power loss after.

No machine time remained for 1,000 machines, so there are two substitutes, at a36f56c:

| Substitute | Result |
|---|---|
| The mesh's virtual-time test with 1,000 machines, in which one machine needs 8 s to send every chunk | 8.6 s, or up to 11.7 s with a tenth of them slow, failed or corrupt. The servers send at most four copies. |
| 1,000 real workers with distinct loopback addresses, on 22 cores of a busy machine, and a fleet of 4,000 hosts | 200 changes in 19 s, at whose start only 963 workers had a session. Then 20 changes in at most 4.7 s each, with 100 workers killed. No election; 40 recomputed verdicts were equal. |

## Machine time

All runs on separate machines together took 1,389 core-hours. Of those, 698 were for 1,000 machines: 421 for the first run, and 277 for the second attempt with
the runs on its last 180 machines. About 100 were charged for three clusters that did not start. The work on the mesh took 105, the last
measurements on 200 machines 39 and on 128 cores 16, and the last audit 5.
