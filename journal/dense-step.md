# The dense step

## Problem

The first model had one logical process per service, which slept through quiet ticks ([model-speed.md](model-speed.md)). On a fleet near its
limits nothing sleeps, and a run took 5 to 6 s. The [mechanisms](model-mechanisms.md) that real servers call for add more work to every tick,
and each one had to be added to the proofs that let a service sleep: about fifteen files.

## Design

Every tick executes; [later](run-cost.md), blocks without events came to skip the ticks between samples. Sixteen services of similar size share a block, whose traffic formulas run on columns. Masks select the lanes that need the scalar
code of hosts and controllers. A service with over 64 slots fills whole rows instead. Each shard has a replica of the platform, so a tick needs one exchange.

A fixed-point prototype without the call mechanisms measured each technique:

| Technique | Gain by itself |
|---|---|
| Dense blocks; AVX2 or AVX-512 on top | 2.3x; 2 to 3x |
| Pushing load deltas; pulling health only after a change | 0.9 to 1.6x; up to 1.4x |
| A free, perfect sleeping schedule | 1.1x, so sleeping was removed |
| Replicates in lockstep; profile-guided compilation; huge pages | None |

Memory was added last, to test the structure. It took one new file and edits to four.

## Floating point

The prototype's fixed-point lanes limit utilization to 16, and its tables were fitted with the platform's `math` functions. The product uses 32-bit floats, with
only the operations that IEEE 754 rounds exactly, and polynomials in place of tables. Every scalar operation is rounded explicitly, or arm64 would fuse them.
Sums over calls stay integers, so the order of messages has no effect. CI compares the digests of the vector kernels, the scalar ones and emulated arm64.

Core-seconds for one run on the 40,000-host `busy` fleet, at commit 08c2a61. Each is the median of three alternating runs on a loaded machine, where repeats differ by up to 75%.

| | `surge-fleet` | `slow-provisioning-surge` | `zone-loss-1` |
|---|---|---|---|
| bc927a7 | 5.08 | 6.33 | 1.84 |
| Prototype, AVX2 | 0.91 | 1.13 | 1.06 |
| Product, AVX2 | 1.74 | 1.25 | 1.28 |
| Prototype, scalar | 1.93 | | |
| Product, scalar | 2.49 | | |
| Product, AVX2, on the others' input | 3.50 | | |

The product's times are from `twin bench scenario FLEET NAME --engine sequential`, which includes transposing the telemetry. The prototype's are wall times without that, which takes it 0.14 s.
bc927a7 and the prototype read neither `service_metrics.csv` nor the new keys. So the product is 1.1 to 1.9 times slower than the prototype.
That is the cost of floating point, the call mechanisms, per-host configs and full records together; they were not measured apart.

## Latency steps

A step of an eighth of the median made fast services publish changes that no timeout could notice. The step is now that fine only if a caller's timeout is short too.

| `BenchmarkRun` on `busy`, one run each | Messages | Time, ms |
|---|---|---|
| One service hangs | 444,000 to 99,000 | 1,645 to 884 |
| Zone loss | 603,000 to 337,000 | 2,125 to 1,174 |
| Surge | 1,014,000 to 738,000 | 1,959 to 1,651 |
