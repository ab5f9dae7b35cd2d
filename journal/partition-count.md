# Partition count and LP assignment

## How many partitions

v0.1.0 split every run over four workers, expecting runs of 3 to 6 core-seconds. With idle ticks skipped, reference runs take 0.1 to 0.9 s.
`twin bench scenario`, reference fleet, quiet 32-core AMD EPYC VM, commit 575a6e2, three runs each:

| Scenario | Sequential | 4 processes | 16 processes |
|---|---|---|---|
| `surge-spike`, seconds | 0.52 to 0.65 | 1.00 to 1.27 | 0.88 to 1.21 |
| core-seconds | 0.64 to 0.72 | 2.4 to 3.0 | 6.8 to 8.1 |
| `restart-storm`, seconds | 0.47 to 0.64 | 0.41 | 0.25 to 0.26 |
| core-seconds | 0.47 to 0.64 | 1.3 | 2.5 to 2.6 |

Partitions in one process were only a little faster than over TCP, so the sockets are not the cause. `surge-spike` has its work in about
200 tightly coupled ticks of 2 ms, and took 700 GVT rounds. A round costs about 0.5 ms on this VM even with no work in it, which alone
is most of the sequential time. So a short run gets one partition, and the 50 scenarios supply the parallelism.

A worker knows a run's cost only if it has executed a similar one, which in a large cluster it rarely has. So a run of unknown
cost starts on one partition, and is split at a checkpoint once it has proved long. Idle cores are asked of the peers at that
moment: the leader's count dates from the assignment, when all cores had just been given tasks.

## Which LP goes where

Upper bounds on the speed-up, from the time of every step of a sequential run (the least of three). The bound is the total time
over the sum, across 10 s ticks, of the busiest partition's time in that tick.

| Assignment | `surge-spike`, 4 | 16 | Remote events, 16 | `restart-storm`, 4 | 16 | Remote events, 16 |
|---|---|---|---|---|---|---|
| Contiguous blocks | 3.0 | 6.3 | 506,000 | 2.8 | 5.2 | 270,000 |
| Estimated cost and cut weight | 2.5 | 5.8 | 482,000 | 2.5 | 6.8 | 270,000 |
| Measured cost and cut weight | 2.8 | 7.9 | 496,000 | 3.4 | 6.8 | 252,000 |
| Measured cost alone (chosen) | 3.4 | 9.7 | 511,000 | 3.6 | 7.4 | 270,000 |

The cut weight was linear deterministic greedy partitioning on the hypergraph of topics; it is in v0.1.0. It saves at most 7% of remote
events, because the busy topics belong to hubs and reach every partition in any case. And it costs 6 to 19% of the bound, since subscribers of one
topic wake in the same tick. It was removed. A fleet of nearly independent regions might benefit, and was not tried.

## The heaviest scenario on 16 processes: target missed

The target is 6 times one core. `twin bench scenario FLEET NAME --partitions 16 --tcp`, quiet 32-core VM, commit afba131, three runs each:

| Run | Sequential, seconds | 16 processes, seconds | Speed-up of the medians | Core-seconds on 16 |
|---|---|---|---|---|
| Reference fleet, `surge-spike` | 0.43, 0.56, 0.61 | 0.77, 0.81, 0.94 | 0.7 | 7.3 to 8.3 |
| Reference fleet, `restart-storm` | 0.44, 0.45, 0.53 | 0.44, 0.48, 0.53 | 0.9 | 3.4 to 3.6 |
| 400,000 hosts (5-minute samples), `surge-spike` | 7.2, 7.8, 8.0 | 3.7, 4.1, 4.7 | 1.9 | 36 to 44 |

Six times would be 90 ms for the first row, which has about 780 GVT rounds. `restart-storm` had reached 2.2 at 575a6e2, with 140 rounds
instead of 340, before the kernel stopped speculating in dense ticks. Rollbacks are not the limit: the last row commits over 99% of its events.
Its profile over the 15 peers, on a busy machine, has no single bottleneck: 10 core-seconds in model steps, 11 in the engine, 12 in sockets and TLS, 5 in the
Go scheduler, and up to 6 in building the model and the routing tables once per process.

## On separate machines

The threshold of 0.75 s was wrong. On 16 machines of 8 cores, runs of 0.5 to 1.2 s were split into 6 to 16 partitions, and tasks of one or two
such runs cost 4 to 14 core-seconds. The threshold is now 4 s.

Even long runs lost across machines. Control and candidate of `surge-fleet` on 400,000 hosts, one-core machines, round trip 2 ms, one run each:

| Machines | 1 | 4 | 16 |
|---|---|---|---|
| Seconds | 28.1 | 36.5 | over 50 |
| Core-seconds | 22.6 | 49.0 | |

So automatic partitions stay on the task's machine, and other machines take whole replicates ([burst-latency.md](burst-latency.md)).
At the reference size no built-in run reaches 4 s, so under default flags runs on several workers commit 0% of the events.
