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
could save at most that, at the price of a second implementation of every count, so it is not done.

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
