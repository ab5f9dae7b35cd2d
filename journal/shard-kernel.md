# One Time Warp kernel over shards

## Problem

The first kernel rolled back single logical processes (LPs), and paid for an event queue on every event. It was slower on four
partitions than on one for most scenarios, so no default run used it. The dense model has no events to queue: it steps blocks of
services, and its state is plain data. It needed a kernel whose unit is a shard, and which gains time on idle cores.

This entry replaces the mechanisms of `optimism-control.md`, `time-warp-history.md`, `partition-count.md`, `restart-storm.md` and
`worker-transport.md`. Commit bc927a7 has their code. All machines are AMD EPYC VMs. The traffic between separate VMs passed tunnels
that use the same cores, and their processors differ by up to a factor of two.

Later entries replace its [checkpoints](divided-checkpoints.md), [PHOLD](phold.md) and [large fleets](divided-fleets.md).

## Rounds instead of asynchronous messages

Corrections travel only in a round's exchange. So no message is in transit when GVT is computed, GVT is a minimum in the frame
header, and a run's rollbacks do not depend on timing: three runs on 200 machines each had 519 rounds and 3,802 rollbacks.
A checkpoint needs no channel state. Computing during the exchange was not built: at 76 rounds of 3 ms it could save 0.2 s of 9.

## The window

Eight shards of the `busy` reference fleet. A cell has the rounds, and the steps on the critical path: the sum over the rounds of
the busiest shard's steps, with three for each saved or restored state. Lockstep is 2,160 / 2,160. These counts are exact.

| Rule | Control, `slow-provisioning-surge` | Contained candidate, `zone-loss-1` | Candidate that spreads, `slow-provisioning-surge` |
|---|---|---|---|
| Double after a quiet round, quarter after a correction; credits | 2,089 / 4,505 | 80 / 2,384 | 930 / 4,129 |
| The same, lockstep below a window of 16 | 2,158 / 2,213 | 80 / 2,381 | 843 / 3,794 |
| Mean gap between corrections; credits (**chosen without logs**) | 2,155 / 2,188 | 81 / 2,388 | 730 / 3,952 |
| Mean gap, no credits (**chosen with logs**) | 2,151 / 2,186 | 76 / 2,411 | 279 / 4,248 |
| A fixed window of 12 | 480 / 11,029 | 181 / 2,714 | 230 / 4,153 |

Doubling speculates between any two telemetry samples, which are three ticks apart, and always loses.

The first design gave each shard its own window, from the corrections that it received. That was a wrong guess: a round waits for
the slowest shard, and one of 16 was nearly always saving a state while GVT advanced by one step. PHOLD with 16,384 LPs on 8
threads committed 5.4 million events a second, and 26 with one window for all.

A fixed window converges by lazy cancellation, and advances GVT by about a third of its length in each round. It is behind
`--disable window,credits`. With 32 steps on 8 machines, the heavy run took 6.4 s instead of 8.1 at 40,000 hosts, but 99 s instead
of 21 at 400,000, and only 12 to 17% of the work committed.

## Threads

The control of `slow-provisioning-surge` on the `busy` reference fleet, in seconds, on a shared 32-core machine:

| Model and load | One shard | 8 shards on 8 threads | On one thread |
|---|---|---|---|
| First dense model, load 5 | 2.5, 4.1 | 0.56, 0.63 | 6.2 |
| Commit d451bc5, load 27 | 1.21, 1.15, 1.01 | 0.46, 0.61, 0.44 | 1.30 |

In the first row, 2, 4 and 16 shards took 1.4, 1.1 and 0.5 s, and the rounds added 9% to the steps of the busiest shard. The engine
therefore assumes that time falls with the 0.6th power of the shard count. An empty round takes 2 µs on 2 threads and 5 µs on 8.

With a spin and then a sleep, and no `sched_yield`, PHOLD on 16 threads of a loaded machine committed 0.37 million events a second,
and 1.9 with the yield (single runs, both with the first window design). Only the caller's thread never yields, since all wait for it.

A shard's state depends on the shard count, so a run cannot be divided in mid-run. It starts again instead, which loses little
because the time before the first fault is cheap. Always using eight shards was rejected: see the cost on few threads above.

## Several machines

`busy` at 400,000 hosts on 8 VMs, three runs each, in seconds. Seven had one core; the coordinator had four, and one shard.

| Run | One core | Lockstep | Time Warp | Rounds | Empty round |
|---|---|---|---|---|---|
| Control, `slow-provisioning-surge` | 35.3, 33.3, 28.9 | 20.4, 21.1, 22.4 | 20.8, 21.5, 21.7 | 2,160 | 2.8, 3.8, 4.0 ms |
| 2% more CPU in one service, `zone-loss-1` | | 18.2, 18.8, 18.8 | 8.3, 9.0, 9.7 | 76 | |

The candidate gains 2.1 times, not the 3 that was the aim: its rounds are gone, and what remains is an eighth of a full run on the
slowest machine. At 40,000 hosts the control takes 8.1 s on 8 machines, against 1.8 s on one core, and the candidate 0.77 s.

So a run moves to peers by itself only if 3 ms a step, plus its one-core time divided by 2.5, is well below its remaining time.
Checkpoints at 16 MiB/s cost about 2 s of those 21 (one run without them took 18.8 s), so the limit is now 8 MiB/s.

## The storm

`twin bench storm` on 200 one-core VMs: 13.0, 13.8 and 16.0 s. The longest GVT stalls were 0.12, 0.20 and 0.27 s, and 86% of the work
committed, with repeated steps counted as waste. The storm has 5.5 million corrections; the quiet run has 7,000. An empty round takes
21 to 27 ms there, and rounds are all of the time: one core needs 1.2 s.

With Bruck's algorithm a node sends 15 frames in a round instead of 199. So few links are cheap enough to open for each attempt,
with plain heartbeats. That removed multiplexing, probes, attempt numbers in frames and the two-phase start.

The first run on 200 processes of one machine failed 42 attempts while all nodes fetched the snapshot from the coordinator, which
missed its heartbeats. The benchmark now distributes it in waves.

## PHOLD

A step is one lookahead, so a shard needs buckets and no priority queue. The committed counts are those of the other kernels. With
131,072 LPs, 16 threads of a quiet machine committed 57, 16 and 67 million events a second; the host withheld CPU in the second run.
With 16,384 LPs a step has 162 events in all, and the 25,601 rounds bound the rate: 22 million on one thread, and 27 on four.

Over TCP that bound is far lower than the first kernel's rate, which rolled back single LPs. On 16 processes of a loaded machine, with
rounds of 1.6 ms, the two sizes committed 0.1 and 0.8 million. A fixed window raised the first to 0.7. This is the price of the shard as
the unit of rollback.

## Fleets larger than a worker

At 400,000 hosts a worker holds 315 MiB of packed chunks, 110 of topology and 180 of prepared data, and 0.9 GiB of telemetry in
columns. Dividing the columns among workers would make every run a distributed one, at twice the CPU, and would need fixed groups of
workers. They are in file mappings instead, and ten one-core workers with the default 2 GiB then rehearsed that fleet.

A limit of 600 MiB is not reached. Beside the 605 MiB above, a result has at least 69 MB and a verdict needs two. It would take
mapped chunks, lazily prepared services and results that stay divided.

## Eight machines again, with the faster model

Eight one-core VMs at 400,000 hosts, in seconds. The limit is 2,400 empty rounds plus half of one core's time.

| Commit | Control | Limit | Lockstep | One core | Candidate, 74 rounds | Its lockstep |
|---|---|---|---|---|---|---|
| a483da9 | 12.3, 16.0, 14.8 | 12.3, 12.7, 13.3 | 12.2, 14.7, 15.0 | 10.6, 8.3, 11.0 | 4.4, 5.0, 3.8 | 12.9, 13.9, 12.9 |
| 8fb7552 | 15.2, 13.8, 13.3 | 13.8, 12.8, 13.4 | 16.2, 13.2, 12.3 | 10.6, 9.4, 11.2 | 5.6, 4.7, 3.9 | 13.9, 12.5 |

The control met its limit twice in six runs, and the candidate gained 2.5 to 3.4 times. Of the control's 14 s, empty rounds are 7, and creating
shards and collecting records 0.5. A shard's process uses 4 s of CPU, not an eighth of ten, because each has a replica of the platform and
evaluates the health of nearly every service. The rest is the wait for the slowest machine in each round, and the frames' bytes.
Over loopback, with rounds of 0.44 ms, one run took 4.4 s against 13.7 on one core of the same loaded machine.

| Tried | Result |
|---|---|
| Two hops of two frames instead of one of seven | An empty round takes 2.8 ms instead of 2.4: a hop costs 1 ms, and a frame 0.2 |
| A quarter of the checkpoint data | [2.4 s less](divided-checkpoints.md) at most |
| Allocating a saved state at its size (the second row), after a profile showed 0.27 s of page faults | Within the noise |

### When a run moves to peers

With a measured round as its only cost, 26 candidates of a burst on 200 machines moved. They take 7 to 15 s on one core, and the four that finished took 25 to 96.
They had extrapolated the cost of a fault, and the leader then gave their peers tasks. A run now adds 7 ms to each round, and first runs for half
of the rounds' time. Letting the leader reserve the peers would allow more, and was not built. The new rule was not run on separate machines.
When it was, it failed too, and [groups](predicted-groups.md) replaced it.
