# The cost of one run

## Problem

Full runs are nearly all of a burst's work. While all 32 cores executed one, a run on `busy` cost 911 core-ms, and one on `calm` 447, where a burst of
400 core-seconds needs about 250. At 400,000 hosts, the heaviest run took 30 s: 40 times the time for ten times the size.
[Tuning](dense-step-tuning.md) had left a flat profile.

## What changes in a tick

Thousands per run at 40,000 hosts, with load jitter. A run has 406,000 ticks of a block, of which 135,000 begin a sample, and 6.5 million ticks of a service.

| | `busy`, no fault | `busy`, `surge-fleet` | `calm`, mean of 9 scenarios |
|---|---|---|---|
| Messages | 13 | 444 | 14 |
| Evaluations of a block | 224 | 254 | 148 |
| Services that had a reason for those | 2,286 | 2,581 | 2,208 |
| Rows of 16 hosts that were loaded | 2,992 | 4,223 | 1,994 |
| Rows with a queue; their queued hosts | 1,286; 3,168 | 1,990; 11,396 | 2; 3 |
| Services with a timer | 21 | 163 | 11 |
| Calls whose effects were combined | 2,746 | 14,810 | 388 |

Every sample changes the input of every service, and the digest covers each service's exact CPU. So a service cannot sleep through a sample, and only the two
ticks in between can be omitted. On `busy`, a third of those have an event, mostly a reload after a callee's membership push.

## Roofline

| Resource | Before | Now | Lower bound |
|---|---|---|---|
| Bytes that a block without events touches in a sample, counted from its fields | 11 KB | 5 KB | 0.7 KB of telemetry |
| The same for the fleet | 2.1 MB | 0.95 MB | 0.125 MB, or 90 MB for a run |
| Instructions of `scattered-host-loss` with AVX2, without SHA-256 | Not measured; 2.85 billion after the first two changes below | 2.36 billion, with heavier formulas | About 0.7 billion (estimate) |

A core has 0.5 or 1 MB of second-level cache. On the development machine, streaming a cache line takes 0.8 ns from the third-level cache and 2 ns from memory, and a
dependent load from memory 170 ns. So the telemetry needs 3 ms and the formulas about 80 ms of an otherwise idle core.
With all 32 virtual cores busy, every part of a run takes about twice as long as alone, presumably because two of them share a physical core.

## Each change by itself

No change alters a digest. Both binaries ran at the same time on one core of the loaded machine, once; such pairs agree to about 3%, so the smallest gains are within the noise.
Cells are the time after the change, relative to before. The **overload** is `cpu_cost` times 3 on 120 services, the slowest run of a burst.

| Change | `busy`, mean | Heavy runs |
|---|---|---|
| A block executes only for a sample, a timer or pending work. Rows without exceptions are 40 bytes, rare columns are apart, and a tick has phases. | 0.87; 0.75 with 32 runs at once, and 0.64 on `calm` | |
| A bit for each call says whether it has an effect. A block's telemetry is one array. | 0.94 | Surge 0.98 |
| Spans take about 6 bytes instead of 32. A result shrinks from 7.4 to 2.2 MB, and the surge's from 9.7 to 4.9. | 0.99 | |
| A stage's evidence counts only the hosts that changed | | Staged push 0.98; 0.94 on `calm` |
| The pusher's heap and the zones' sort make no indirect calls | | Staged push and surge 0.98 |
| Outcomes of calls are in a workspace, which `Restore` need not recompute (measured with the spans) | 1.01 | Overload 0.96 |
| Metrics are delayed by block, and only changed loads are updated | 0.97 | Overload 0.98 |
| Constant offsets in the AVX2 kernels | 6 to 29% fewer instructions in each kernel | |
| A loop for regular rows, and no SSE instruction in a kernel (with AVX2, and including the spans and the three rows above) | 0.85 | |
| Prefetching by what a service or block will read, and a faster wiring | 0.93, 0.96 | Overload 0.89 |
| Errors do not wake soft callers, and skip the timeout formulas | 0.98 | Overload 0.91 |
| A pass ends once the next is known to be too large (with the previous row) | | Differential runs under a surge or a zone loss 0.95 |
| A call's wait is stored with its effect, and retries are prefetched | 0.97 | Overload 0.96 |
| A denial does not reclassify its host | | Surges 0.97 |
| Cursors in the loops over rows, and no test for queues below a vector's peak | 0.98; 0.94 on `calm` | |
| Transposing telemetry with fewer instructions | 0.94 of that work | |

On eight cores of the idle machine, with three runs of each surge:

| Change | Time after, relative to before |
|---|---|
| A thread spins for 1 ms instead of 0.3 before it sleeps | 0.87 and 0.93. With 3 ms, 0.89. |
| Prefetching the batches from other cores | 0.94 to 1.00 |
| Records are collected in parallel, and a shard skips the denials of other shards | Not measured by itself |

The [queue and latency mechanisms](model-mechanisms.md) that arrived meanwhile cost 13% on the mean run and 22% on the overload.

## Totals

Three alternating runs on an idle 32-core machine with AVX2, on fleets with seed 41. The first three rows are `twin bench scenario FLEET NAME --engine sequential`;
bc927a7 reads the fleet without `service_metrics.csv` and the new keys.

| | bc927a7 | 9239e2a | Now | Target |
|---|---|---|---|---|
| `busy`, `slow-provisioning-surge`, s | 2.98, 3.26, 3.09 | 0.73 (earlier) | 0.52, 0.54, 0.61 | 6 times: **5.7** |
| `busy`, `surge-fleet`, s | 1.66, 1.63, 1.67 | 0.72 (earlier) | 0.60, 0.53, 0.58 | |
| `calm`, `no-fault`, s | 0.028, 0.027, 0.030 | 0.13 (earlier) | 0.104, 0.093, 0.089 | bc927a7's: **missed** |
| `busy`, mean with 32 runs at once, core-ms | | 911, 919, 786 | 518, 485, 474 | 250: **missed** |
| `calm`, the same | | 466, 492, 463 | 250, 235, 236 | |
| A fleet-wide change on `calm` (seed 9811), core-seconds; the verdict rule and the scheduler changed too | 13 (earlier) | 73 (earlier) | 20, 17, 18 | bc927a7's: **missed** |
| `slow-provisioning-surge` at 400,000 hosts, s | | 35, 33, 29 (earlier, on a one-core machine) | 8.9, 7.7, 8.2 | |

An earlier series of the first row gave 6.1 times, so the target is within the noise of the result. The heaviest run is now `surge-fleet`, which is 5.3 times as fast as
bc927a7's heaviest. Eight cores are 3.7 times as fast as one, and 4.1 times at 400,000 hosts. Ten times the hosts now cost 14 times the time.

The profile is flat again: no function has over 9% of a heavy run. In the run without faults on `calm`, records and their digest take 15% and the setup about 10%,
which together is nearly bc927a7's whole run. The rest evaluates each host at each sample.

## Tried and rejected

| Option | Result |
|---|---|
| Start a run from a saved state before its first fault | That prefix is 17.5% of the 50 controls. A state has 6.3 MB and takes 4.4 ms to save, so six of them add 6% to a run. A worker gets about three runs of a change, at the same moment. Not built. |
| Let a block run ahead for several samples | On `busy` a block has an event in every fourth tick. Not built. |
| Sum unsaturated hosts as scale times their total weight | An estimated 10% on `busy` and 25% on `calm`, but it rounds differently, so every digest would change. Not built. |
| Separate blocks for services with a peak above 75% | A fifth fewer rows with a queue, but 0.99 in time. Removed. |
| The short queue's formulas as three loops | 0.99 to 1.03. Removed, for the second time. |
| Less memory for an overloaded service, and prefetching rows with a backlog | 0.99 to 1.00. Removed. |
| Non-temporal prefetching of telemetry | 0.99 to 1.15. Removed. |
| Transparent huge pages for the heap | 0.96 on the mean, 0.89 on the overload, and 0.88 at 400,000 hosts. But in these virtual machines a new huge page costs 2.6 s per GB, against 0.6 for small ones, which a worker would pay during its first burst. Left to the operator's kernel setting. |
| Profile-guided compilation of the model | 0.98 on the surges that it was trained on. Not adopted. |
| Spans as whole words instead of varints | 1.00, and larger. Removed. |
| Reusing a shard's memory between runs | Page faults, clearing and garbage collection are 2 to 4% of a run. Not built. |

## Wrong guesses

- I expected half the bytes to give half the time. It gave three quarters: removing a cache miss mostly moves the wait to the next one, and
  a busy core is limited by instructions too.
- Five changes that removed instructions made the run 4% slower on the machine without AVX-512. One of them had added a struct literal to a kernel, which the compiler copies
  with SSE instructions; that small function alone then took 4.5% of the run. Vector shifts and a scalar comparison had the same effect all along. A test now reads the assembly.
- Computing a block's inherited effects after its timers made new route shares apply a tick early. The large fleets' digests did not show it; those of the random fleets did.

## Method

Wall times on a shared machine hide gains of a few percent. `valgrind --tool=callgrind --cache-sim=yes --D1=524288,8,64 --LL=2097152,16,64` with
`GODEBUG=asyncpreemptoff=1` counts each function's instructions and misses exactly, for the AVX2 kernels, in 40 s a run.
