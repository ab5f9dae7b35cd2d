# The cost of one run

## Problem

A reference run has 6.5 million service ticks and 86 million host ticks. The target is a mean of
2 core-seconds, kernel included, without coarsening the model.

All times are from `BenchmarkReferenceFleet` (sequential engine, one core) on a **shared**, busy 32-core AMD
EPYC VM, where repeats differ by up to 60%. Event and allocation counts are exact.

## Design: do not execute what provably changes nothing

Executing every tick and visiting every host costs 2.5 to 3.0 s with no fault, about 430 ns per service
tick. That alone misses the target, so a service sleeps instead:

- Each span has an envelope of its samples. If no demand within it can saturate a host or wake the
  autoscaler, the service skips the span, and a step within it skips the per-host loop.
- A census of the hosts is rebuilt only after a host changes.
- Failed requests are charged ahead to the end of the span, so a constant error rate needs no step.
- The callee computes the retries that it receives, from sums per retry policy that it updates incrementally.

`TestSkippedTicksAndHostsHaveNoEffect` holds this to the exhaustive execution on random fleets. Hosts are
44-byte structs, not columns as first planned: the hot loop reads a compact list of backends from the census.

## Each change by itself

| Change | Effect |
|---|---|
| Skipping ticks and hosts | No fault: 6,482,000 events to 41,000; 2.5–3.0 s to 50–61 ms |
| Measure utilization by extrapolating over skipped ticks | Fidelity run: 5.5 s to 135 ms (one run each). It had been the longest run of a rehearsal. |
| Normalize each sample before taking the envelope's maximum | 4 fewer events; no gain shown above the noise |
| An envelope of the whole remaining recording | No fault: 40,744 events to 7,801; 54–61 ms to 44–46 ms |
| Config summaries in the epoch, short slices inside the LP | No fault: 71,000 allocations to 55,000; 44–46 ms to 35–39 ms. No gain shown under faults. |
| A finer deviation grid, for accuracy ([model-sensitivity.md](model-sensitivity.md)) | 3% more events |

Together, and with the kernel's changes in the same interval, in three alternating runs (ms):

| | 799378d | 9c7e388 |
|---|---|---|
| Mean of the 50 scenarios | 196, 141, 186 | 148, 92, 109 |
| Longest scenario | 727, 433, 689 | 853, 316, 397 |
| `steady-state` | 54, 50, 61 | 30, 29, 32 |
| `zone-loss-1` | 335, 314, 422 | 303, 267, 314 |
| `restart-storm` (21 million events) | 370, 348, 512 | 609, 270, 283 |
| Fidelity run | 3,471, 2,904, 4,813 | 66, 63, 81 |
| `Prepare`, once per snapshot | 285, 274, 263 | 263, 371, 276 |

Building a model takes 2 ms on average. The most expensive run seen is a fleet-wide threefold surge, at 3.3 s.

## Roofline

The mean run has 69,000 steps and 600,000 events. Consecutive steps belong to different LPs, so each starts
cold. The profile shows memory stalls, not arithmetic: a step follows about ten dependent pointers (LP, prepared
service, epoch, sample, envelope, edges, hosts). Assuming 30 to 100 ns for each and 10 ns per delivery, the
floor of this design is 27 to 75 ms, against a measured median of 109 ms.

The largest remaining item is rebuilding the census of large services, 18% of the run. An incremental census
could save at most that, at the price of a second implementation of every count, so it was not done then; see [below](#400000-hosts).

## Prefetching

An engine knows which LPs step next at the same virtual time, so it requests their memory three, two and one steps ahead, one
pointer deeper each time. Seconds for `bad-value-1`, `zone-loss-1` and `surge-fleet` together; old and new ran at the same time, once:

| | Controls, before | After | Fleet-wide candidates, before | After |
|---|---|---|---|---|
| Prefetching, 40,000 hosts | 3.18 | 2.81 | 3.27 | 2.68 |
| Prefetching, 160,000 hosts | 16.3 | 13.4 | 29.0 | 23.7 |
| Then filling the census's backends in place, 40,000 hosts | 2.67 | 2.55 | 2.49 | 2.28 |

On a quiet 32-core VM there was no gain at 40,000 hosts. Five scenarios of `BenchmarkReferenceFleet`, 6102a11 against 415bc78, four
alternating runs: 2.14 s (1.96 to 2.42) against 2.11 s (1.80 to 2.45); with 24 copies at once, 2.65 s (2.63 to 2.82) against 2.71 s (2.58 to 2.78).
So it is kept only for larger fleets, where its gain is not confirmed on a quiet machine. If that fails too, remove it.

The hope had been a factor of 1.5. The prefetch instructions themselves now take 15 to 18% of a run, half of it for the telemetry
sample, which suggests page-table walks. Preparing a recording without copying its samples gained nothing above the noise
(0.35 to 0.47 s before, 0.23 to 0.44 s after).

## 400,000 hosts

A burst on ten reference fleets must finish in 30 s on one-core machines, and the longest runs took 10 to 16 s each. The budget was 4 to 5 s.

From 40,000 to 400,000 hosts, the events of the 50 controls grew by a factor of 9.9 and their time by 12.5. So the model is linear,
and the rest is memory. On this VM, in an array of 512 MB, a dependent read takes 506 ns, an independent one 21 ns and a sequential
cache line 4 ns. `surge-spike` has about 2 million steps, each of which read about 60 cache lines, and it counted 38 million hosts
(both are ten times the counts on the reference fleet).

### Each change by itself

CPU seconds on one core of the shared, loaded development machine. Each pair is **one run**, old and new at the same time on two cores,
unless it is marked †. Repeats differ by 20 to 30%, so a smaller difference shows nothing. Bytes and events are exact. The run is the control
of `surge-spike` unless another is named. No change alters a digest or a record.

| Change | Before, after |
|---|---|
| Counting sort for inboxes, one delivery per range of events, no linked list per item in the queue (3247f51) | 13.7, 14.0 †. `restart-storm` went from 12.1 to 5.3 † with this and the next four rows. |
| Census per changed host, with step buffers shared between services (5746842) | 14.0, 12.7 †; fleet-wide `push-during-zone-loss` 11.3, 7.7 † |
| Skip ticks while hosts have different costs (0c805e6) | Fleet-wide staged `no-fault`: 1.92 million events to 0.49; 4.9, 2.0 |
| A zone sorts integer keys and replies in event order | 10.9, 11.8: no gain shown. 34 MB less allocation. |
| Call graph in shared arrays; runs share the inverted subscriptions (baf12fa) | 10.2, 10.7: no gain shown. The shortest differential run: 0.07, 0.02. |
| No boundary for an idle LP; output channels derived at the end; reused events without a receiver are not sorted (9915db1) | 10.2, 10.8: no gain shown. Its log: 82 MB to 69; that of `steady-state`: 39 to 15. Sorting had been 40% of the differential run of `surge-spike`. |
| Prefetch instructions for 32 steps at once (7cbf90e) | 8.3, 8.1: no gain shown |
| Idle steps (695d29b) | 7.7, 7.2; `restart-storm` 3.5, 1.5 |
| Reads in place of those prefetch instructions | Sum of four runs: 26.2, 23.2 |
| Preallocated routes and selections; inbox events prefetched | Three fleet-wide runs: 19.6, 20.5: no gain shown. 28 MB less allocation each. |

The snapshot's time-major tables (9742ea1) arrived in the same interval. Before them, the telemetry sample alone was 9% of a run.

The incremental census needed no second implementation after all: each slot keeps its last contribution, and a full count is that
update for every slot. The exhaustive mode of the tests counts all hosts after any change, which finds a change that marks the wrong slot.

In four long scenarios, 47 to 58% of the steps only receive a load or a hot reload in a service that stays idle. Such a step now reads two
cache lines of the service, plus its edges. The range of loads is a cache that a restored state lacks, so the test that restores the state
before every step compares the two paths, event counts included.

### All changes together

`BenchmarkRunCost` on a quiet 32-core VM with fleet seed 7, which was not used for tuning: 311e6e8 against ac5c79b, three alternating runs,
in seconds. The larger fleet's scenarios ran in seven processes at once. The figures include the new snapshot format and the faster config resolution.

| | 40,000 hosts, before | After | 400,000 hosts, before | After |
|---|---|---|---|---|
| 50 controls | 8.1, 9.2, 8.5 | 5.6, 5.1, 6.1 | 120, 106, 108 | 63, 65, 61 |
| 50 fleet-wide candidates | 10.2, 10.3, 9.6 | 6.0, 6.0, 6.6 | 147, 126, 126 | 75, 74, 72 |
| 50 single-service candidates | 0.60, 0.61, 0.60 | 0.34, 0.33, 0.36 | 10.4, 8.3, 7.9 | 4.4, 4.5, 3.9 |
| Longest control | 0.57, 0.72, 0.72 | 0.52, 0.35, 0.52 | 11.7, 10.1, 9.6 | 5.3, 5.5, 5.0 |
| Longest fleet-wide candidate | 0.60, 0.60, 0.57 | 0.35, 0.36, 0.38 | 11.1, 8.3, 8.6 | 5.8, 5.8, 6.4 |
| Longest single-service candidate | 0.17, 0.18, 0.18 | 0.10, 0.10, 0.11 | 3.0, 3.0, 2.7 | 2.5, 2.4, 2.0 |
| Logs, MiB | 233 | 124 | 2,336 | 1,331 |
| Allocated by all 150 runs, GB | 3.4 | 2.0 | 35.1 | 20.0 |

The gain is a factor of 1.7, and **the longest runs still miss the budget**, by about a second. On the shared machine, with seed 1, the factor was 2.6
in one pass under unequal load; all 150 of those runs had the old digests and records. PHOLD on 16 partitions committed 31.7 to 33.0 million events/s
before, and 31.1 to 32.6 after.

### Wrong guesses

- I expected the census and the queue to be most of the time. Each was about a tenth; the profile was flat, and nearly every hot instruction was a first load.
- I took the cost to be page-table walks, and so per page. With real reads it is about 18 ns per cache line, whatever the page. Prefetch
  instructions looked cheaper only because the misses came back in the step, so the processor seems to drop them in a burst.
- Taking the address of a field of the next LP reads that LP, for Go's nil check. That made 6% of a run wait outside the batched loop.

| Tried and dropped | Before, after |
|---|---|
| Huge pages for the heap (`madvise`), early in this work | Two runs of `zone-loss-1`: 15.9, 13.3 |
| The same near the end, with the heap also touched in advance. Go has no supported way to request them. | Four runs: 23.2, 21.5 |
| Groups of 8 steps, with prefetch instructions | Four runs: 26.2, 24.6 |
| Fewer lines loaded for a warm-up step | Three fleet-wide runs: 14.7, 15.1 |

### What remains

About a million full steps of 60 lines cost 1.1 s at 18 ns a line, and the batched reads take 1.3 to 1.9 s. The load formula visits 20 to 35 million
hosts, in 0.5 to 0.9 s. No other function has over 6%. Another factor of two needs fewer steps, such as one message per service and zone in place of one
per host, or a closed form for warm-up. Both change the traces.
