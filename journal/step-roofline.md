# The roofline of a full run

## Problem

With cone pairs, full runs are 72% of a burst on `busy`. One was estimated to cost ten times its roofline, and the target was four times. **It is missed.**

## Method

The **mean run** is that of the 50 built-in scenarios at the reference size: a control with its log and a fleet-wide candidate, with set-up, result and digest, and without forks.
The machines have no performance counters. Counts of work are from `go build -cover -covermode=count`, and instructions from `callgrind`.
For each change, both binaries ran at the same time on one core, on a third of the scenarios with fleet seed 31. Such pairs agree to about 3%, so **a smaller gain shows nothing**.

## Roofline

The development machine has 3.2 GHz. While its other cores are busy, a virtual core executes 7 AVX2 operations per ns, and streams a cache line in 1 ns from the cache and in 2.3 ns from memory.
About 2 MB stay cached, and a dependent load beyond them takes 150 to 170 ns. The counts are measured; the operations for each are estimates, with full vectors and 2 scalar instructions per cycle.

| Work of the mean run | Count | Operations for each | ms |
|---|---|---|---|
| Weighing a host | 33 million | 6 for 8 | 3.5 |
| The queue formulas of a host | 3.6 million | 60 for 8 | 3.9 |
| Evaluating a service | 2.5 million | 110 for 8 | 4.9 |
| A service's scalar code; a controller's decision; a change to a host | 169,000; 71,000; 118,000 | 150; 200; 100 | 8.0 |
| A message; a call that it reaches | 90,000; 1.3 million | 50; 10 | 2.7 |
| Set-up, and a span | 40,000 hosts; 216,000 | 125; 30 | 1.8 |
| Telemetry from memory, and SHA-256 | 90 MB; 3 MB | | 5.2 |
| Sum | | | **30** |

The mean run took 350 ms there, or 11.6 times that. It now takes 0.70 times as long, which is **8 times the roofline**.

## Each change by itself

Time after the change, relative to before. The rows from the third on were measured with huge pages.

| Change | AVX2 | AVX-512 | Digests |
|---|---|---|---|
| Huge pages for the heap | 0.92, 0.94 | 0.92, 0.94 | |
| The CPU of unsaturated hosts follows from sums without the load, the loss has its own loop, and delays are computed only above a bound | 0.95 | 0.96 | Rounding |
| The end of a reload needs no evaluation of a service without a loss or a delay | 0.98 | 0.99 | Rounding |
| The digest covers the encoded spans, which are encoded once | 0.95 | 0.97 | Other bytes |
| The loss is 0 from `uⁿ = e⁻¹³` on | 0.91, 0.94 | 0.99 | See below |
| Short slices and hot fields inside the service, slots from one array, a guess for the autoscaler's wake range | 0.91, 0.94 | 0.95 | |
| Unrolled halves of a column, rows below the loss threshold skipped, samples selected lazily, only push requests sorted | 0.96, 0.97 | 0.98 | |
| Spans encoded and gathered without branches or calls | 0.96 | 0.97 | |
| The wiring of a change to retry policies is shared; on its runs in `steady-state` and their controls | 0.94 | 0.95 | |
| A block holds its telemetry's header, and the probe phase is written once | 0.99, 0.96 | 0.98 | |

Of 5.0 million half rows that a run loaded, 2.3 million belonged to a vector with a queue. Only 90,000 could have a delay that is published, but 1.2 million had a loss. So the delay is
lazy, and the loss is not. The laziness is exact: `TestOmittedLatenciesHaveNoEffect` compares it with runs that compute every latency.

The series for `exp(x)` is far too low in the tail. At `x = 13` it gave a loss of up to 5 in 100,000, where the documented formula gives under 1 in a million. Those losses are now 0.
No transcript changed, and the tests of the incidents and of the testbed's agreement pass unchanged.

## Totals

On fleet seed 41, which was not tuned on, nine pairs on the development machine gave 0.65 to 0.76, with a median of 0.68 for AVX2 and 0.75 for AVX-512.
These are three alternating runs on an otherwise idle machine with 32 virtual cores and AVX2, with that seed. Its own roofline was not computed.

| | Before | After | Ratio of the medians |
|---|---|---|---|
| `busy`, the mean run with 32 at once, core-ms | 623, 615, 681 | 447, 440, 418 | 0.71 |
| `calm`, the same | 282, 281, 295 | 225, 190, 188 | 0.67 |
| `busy`, `no-fault` alone and on small pages, ms | 316, 274, 224 | 180, 148, 116 | 0.54 |
| `surge-fleet`, the same | 643, 634, 759 | 751, 498, 626 | **0.97** |
| `slow-provisioning-surge`, the same | 607, 637, 813 | 585, 502, 651 | **0.92** |

The heaviest runs gain little or nothing; three of them together took 0.86 to 1.19 times as long on the development machine. Most of their services are above the bounds, and then have
one pass over their hosts for the loss and another for the delay.

Huge pages alone, in `scripts/bench-burst` with seed 31 on a fresh worker, which pays for touching them: 1,260, 965 and 1,068 core-seconds without them, and 928, 910 and 1,038 with them.
The ranges overlap. The machine's peak anonymous memory was 23.1 to 24.0 GiB without them, and 23.9 to 24.6 with them. The verdicts of those bursts were not replayed.

## Tried and rejected

| Option | Result |
|---|---|
| A profile-guided build | 0.98 to 1.02, twice. It recompiles every package, which takes 4 CPU-minutes. |
| `GOAMD64=v3` | 0.99 to 1.01 |
| Each formula for 4, 8 or 16 blocks before the next one, so that their chains of dependent instructions overlap | 1.03 to 1.07, also on a fleet that fits the cache |
| Listing the rows with a loss without a branch, and then a loop with only the formula | 0.97 to 1.04 |
| Separate blocks for services with a peak above 55%, 68% or 78% | 0.96 to 1.02, as the last time |
| No prefetching of blocks; none of services and messages; only every second cache line | 1.07 to 1.13; 1.08 to 1.15; 1.15 to 1.22 |
| Prefetching two blocks or eight services ahead; groups of 24 or 256 blocks | 0.97 to 1.05 |
| Compressing the hosts with a loss into full vectors | Not built. Decoding, compressing and adding back are about 47 instructions for a half row, and the plain formula has 62. |
| Weighing hosts with 16-bit integers; deferring reloads to the next sample | Not built. By their instruction counts they would gain 3% and 1%. |

## Wrong guesses

- I expected the host kernels, which had 22% of the time, to fall to a few percent without the delays. They fell by a quarter: the loss of a short queue is rarely 0 on `busy`.
- I took the run to be bound by memory, and then by the latency of its formulas. A fleet of a tenth of the size costs as much per service, and overlapping the formulas was slower.
  The run executes about 1.9 billion instructions (six heavier scenarios, after the fifth change), in over 150 functions, at under 2 per cycle. The roofline has 170 million.
- Reading a host's own cost only in irregular rows was wrong for a host that has a backlog and is not live. The result then depended on its neighbors, and so on the shard count.
  One of the 200 random runs showed it. The tests of the shard count, the back ends and the laziness then passed with 3,000.

## What is left

No function has over 8%. The traffic formulas and their control flow take 35%, prefetching for them 6%, the services' scalar code 25%, messages and the platform 11%, set-up 7% and the result 4%.
Another factor of two needs fewer events or fewer runs; no layout that was tried or estimated gains over 5%.

`Prepare` and the conversion of telemetry take 0.43 and 0.44 core-seconds, once per snapshot. Unpacking the samples, which both do, is a quarter of that, and resolving configs an eighth.
With Kubernetes' autoscaler and an empty transition table, its calls are a fifth of twin's own time; hashing the inputs and parsing the replies are 4% each. Neither was changed, except that the recorded hosts are now regular rows.
