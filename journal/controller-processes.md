# Controllers as processes

## Problem

An operator's controller must give the same verdicts as a linked one, cost little more, and never yield a pass if it is
faulty. Unless stated otherwise, the figures are from a shared 32-core VM under varying load.

## The round trip dominates

`BenchmarkSession`, wall time per autoscaler decision with validation and verification, three runs, before the cache:

| Codec | Batch of 1 | 16 | 256 |
|---|---|---|---|
| protobuf | 192 to 295 µs | 15 to 19 µs | 4.6 to 5.3 µs |
| JSON | 270 to 319 µs | 45 to 56 µs | 30 to 33 µs |

Wake conditions make real batches small: a zone loss has 35,085 decisions in 1,673 batches, and 9,000 of those decisions
are in the first three.

**Wrong guess: Go's network poller causes the cost.** A 64-byte echo with blocking, polled or raw reads, and with `cat`
as the child, took 78 to 384 µs per round trip, and no mode was consistently best. With both processes pinned to one
core, the modes took 12 to 20 µs. So the cost is waking another virtual CPU. Pinning a child to a goroutine's core would
need locked threads and blocking reads without deadlines, and was not built. The polled pipes stayed, because they give
timeouts and cancellation.

## A cache of decisions

A decision is a pure function of its encoded input, so runs can share it. Inputs that no earlier run in this table had:

| Run on the reference fleet | Decisions | New inputs | Round trips | With the cache |
|---|---|---|---|---|
| No fault, control | 10,116 | 10,116 | 915 | 915 |
| No fault, candidate | 10,155 | 39 | 950 | 39 |
| Zone loss, control | 35,085 | 25,016 | 1,673 | 853 |
| Zone loss, candidate | 35,085 | 6 | 1,673 | 6 |

The last run took 1.52 core-seconds without the cache and 0.75 with it (one run each; about 0.6 linked). A whole
`twin rehearse safe.yaml --local` on 6 cores, three alternating runs, with equal digests:

| Controllers | Seconds | Core-seconds |
|---|---|---|
| Linked | 9.6, 6.1, 10.2 | 46, 29, 40 |
| Processes, no cache | 20.5, 22.4, 18.3 | 65, 66, 63 |
| Processes, cache | 20.8, 19.9, 16.2 | 71, 61, 53 |

The load average passed 700 during that series, and its first pair shows no gain. Two earlier rounds at a load of 30
gave 44 and 34 core-seconds linked, 70 and 63 without the cache, and 51 and 48 with it.

## Verification

- **Deferred and reversed, not in lockstep.** Two processes that receive the same sequence have the same hidden state,
  and a batch of one has no other order. So decisions accumulate, up to 256 KiB, and are repeated backwards in processes
  that make no original decisions. The engines verify before each checkpoint and result, so a resumed run inherits
  nothing unverified.
- **Every distinct input, not only committed ones.** This is a superset, needs no commit tracking, and a mismatch on a
  speculative input is nondeterminism too. A cached decision is marked once it has been repeated; until then each run
  that uses it must verify it, because the run that made it may be canceled.
- **The first verification waits until 1.1 s after the first decision.** A run takes 0.1 s, so a controller that reads
  whole seconds would usually agree with itself. The wait occurs once per executable and worker.
- **Contract violations become error replies**, so they roll back with a speculative step.

## Hangs

With only a 10 s timeout, a hung autoscaler took about 90 s to be reported on four one-core workers, because each
queued run and each retry waited for its own timeout. Failing fast after one hang would turn a paused worker into three
instantly failed retries. The circuit breaker opens after two hangs that do not overlap; the same test now takes 21 s.

## Codecs

The protobuf messages are written with `protowire`, straight from the contract's structs. Generated types were not
measured; they would add a conversion in each direction. A test fills every field at random and checks the bytes against
`controller.proto` with the protobuf library. JSON uses the structs' tags, because `protojson` writes 64-bit integers as
strings, which is a trap for a Python controller.

## Result on a quiet machine

Reference fleet, default `twin up` cluster, quiet 32-core AMD EPYC, commit 088549c (before differential execution).
Median (range) of three alternating runs of `scripts/bench-rehearsal`, without its harmful change. For the process
columns, the twin binary was copied into the fleet and `examples/controllers/stock-processes.yaml` appended to `fleet.yaml`.

| Rehearsal | Linked, s | Processes, s | Linked, core-s | Processes, core-s | Target with processes |
|---|---|---|---|---|---|
| Fresh snapshot | 6.9 (5.2 to 8.7) | 7.9 (7.4 to 10.3) | 66 (53 to 74) | 70 (66 to 77) | 360 s |
| Single service, controls stored | 2.1 (2.1 to 3.1) | 2.3 (2.2 to 2.7) | 41 (40 to 51) | 45.8 (44.4 to 50.2) | 4 s, 50 core-s |
| `--no-reuse` | 4.3 (4.2 to 5.3) | 5.3 (4.6 to 6.1) | 85 (83 to 95) | 106 (101 to 112) | |

`--no-reuse` executes every event again, but the workers' caches of controller decisions were warm. The sum of the
servers' and workers' peak memory rose from 4.4 to 5.4 GiB; that excludes the controller processes.

## Fleet-wide changes missed the decision cache

A fleet-wide change cost 1.28 to 1.34 times the same change with `--partitions 1`. Speculative runs were a wrong guess: it had 50 or 51 runs
once its controls were stored. Statistics per scenario showed two causes.

- Such a task fetches only its control's result, and went to the least loaded worker, whose cache lacks the control's decisions. It now
  prefers a holder that keeps another core free. A one-core holder is still left to the differential tasks.
- The benchmark's change is the snapshot's first fleet-wide one. It pays for 12 to 14 further runs, mostly controls that select relative to the change,
  and fills the caches for the comparison that follows.

Core-seconds in three alternating runs on a quiet 32-core machine, seed 9701:

| | Before (67c4fc2) | With that preference (6d80bca) |
|---|---|---|
| First fleet-wide change | 38.4, 36.5, 36.4 | 35.6, 37.2, 36.8 |
| Then with `--partitions 1`, which took 73 to 86 runs | 31.9, 35.4, 35.2 | 31.0, 37.2, 38.0 |
| 12 later fleet-wide changes: median (range) | 26.9 (23.6 to 31.3) | 23.1 (19.4 to 27.8) |
| 12 later ones with `--partitions 1`, 53 to 69 runs | 25.6 (23.3 to 29.7) | 24.9 (20.3 to 28.6) |

The preference made the benchmark's ratio worse, because the first change now fills exactly the caches that the comparison uses.
So the benchmark changed too: it compares the second rehearsal of each mode. Cost relative to `--partitions 1`, on seeds 9801 to 9803:

| Comparison | Ratio |
|---|---|
| The default mode first (3a8ed1f) | 1.33, 1.14, 1.23 |
| The same with the preference (b3c365f) | 1.30, 1.46, 1.49 |
| The same in the opposite order (4fa84b6) | 0.84, 0.93, 0.94 |
| Each mode first, on a cluster of its own (a47ca79 and 4fa84b6) | 1.12, 1.02, 1.153 |
| The second rehearsal of each mode (a47ca79) | 1.153, 0.91, 0.99 |

The full runs include the controls that idle workers compute again when they steal a task, which favors the default mode.
