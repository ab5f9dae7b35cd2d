# Tuning the dense step

## Problem

Replicates, wide changes and their controls are full runs, and they are nearly all of a `busy` burst. One took a mean of 0.84 s, and even one on `calm` 0.40 s.
A row of eight hosts cost 17 ns to weigh, 20 to load and 32 in the queue formulas, where the arithmetic needs a few.

## Method

Repeats on the loaded development machine differ by 30%. So both binaries ran at the same time on the same core, which gives them the same neighbors; the
figures are then good to about 5%. That processor has AVX-512, and its third-level cache was shared with 30 busy processes. No change alters a digest.

## Each change by itself

Time after the change, relative to the time before it, at 40,000 hosts:

| Change | `calm`, no fault | `busy`, no fault | `busy`, `surge-fleet` |
|---|---|---|---|
| Import `simd/archsimd` directly. Otherwise `Merge` and `Masked` are calls, which spill every vector register. | 0.85 | 0.86 | 0.94 |
| Blocks in one aligned array. The allocator's header had shifted every column by 8 bytes. | 0.93 | 0.97 | 1.03 |
| One loop over the rows for each formula, with AVX2 (removed later) | 1.11 | 1.16 | 1.06 |
| AVX-512 on those loops | 0.99 | 0.71 | 0.89 |
| Queues only where the load changed, not for inherited errors | 0.87 | 1.12 | 1.04 |
| Blocks in reverse order in every second tick | 0.97 | 0.99 | 0.97 |
| Loads and retries only for the lanes that a message reached; a route's edges in one array | 1.06 | 1.01 | 0.94 |
| The records' buffer allocated once | 0.86 | 0.94 | 1.01 |
| No failure terms for soft calls; prefetching a load's edges | | 0.99 | 0.96 |
| All prefetching, measured last | 0.98 | 0.98 | 0.94 |

The first five rows are the best of three runs on one core, and are noisier than the others, which are means over three cores.

| Change | Gain |
|---|---|
| A fleet-wide change is resolved once for all its runs, and a stage's judgment skips services without events | 0.88 for a staged run, 0.91 for a deployed one |
| A pass of a differential run prefetches its next sample | 0.93 to 0.97 |
| `Prepare` and `Derive` on all cores | They took 0.45 and 0.1 s on one. Their wall time was not measured afterwards. |

## Wrong guesses

- Samples pile up on the first access to each cache line, so I expected prefetching to gain a third. A fleet of a tenth of the size, which fits the cache, is only 1.5 to 1.8 times
  as fast per host, and prefetching recovers little of that: the waits move into the prefetch instructions.
- The queue formulas are one chain of about 100 cycles, so I expected separate loops to overlap them. The stores between the loops cost more than that gains:
  measured again at the end, 1 to 5% with AVX-512 and 2 to 9% with AVX2. They are removed; commit f5f203a has them.
- Huge pages: no difference that the noise did not cover.

## Against bc927a7

Core-seconds of `twin bench scenario FLEET NAME --engine sequential` at commit c7d46ce, on fleets of 40,000 hosts with seed 7, which the tuning had not seen. Each is the median
and the range of three alternating runs on the loaded machine. bc927a7 reads the fleet without `service_metrics.csv` and the new keys.

| Run | bc927a7 | Now | Speed-up |
|---|---|---|---|
| `busy`, `surge-fleet` | 4.72 (4.51 to 5.12) | 1.18 (1.09 to 1.22) | 4.0 |
| The same, both on bc927a7's input | 4.72 | 1.28 (1.18 to 1.47) | 3.7 |
| `busy`, `slow-provisioning-surge` | 4.52 (4.32 to 4.55) | 0.98 (0.90 to 0.98) | 4.6 |
| `incident`, `surge-fleet` | 5.65 (3.98 to 6.50) | 1.71 (0.95 to 1.77) | 3.3 |
| `busy`, `no-fault` | 0.16 (0.12 to 0.16) | 0.29 (0.23 to 0.37) | 0.54 |
| `calm`, `no-fault` | 0.033 (0.021 to 0.060) | 0.13 (0.11 to 0.18) | 0.26 |

The target for the heaviest `busy` run, 6 times, is missed. A run in which little happens is slower than before, because no service sleeps.

## What is left

The profile is flat: the host kernels take 15 to 25%, prefetching 15%, combining the calls' effects 4 to 8%, and nothing else over 4%.
The count of runs matters more. One harmless fleet-wide change on `busy` needed 274 candidates and 150 replicate controls, or 365 core-seconds.
