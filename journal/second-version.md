# The second version: totals

Each comparison is three alternating runs of each commit on one idle 32-core machine, at 40,000 hosts. A **gain** is the older median over the newer one,
so below 1 it is a loss. The versions simulate different models and scenarios, so this compares what a user waits for, not equal work.

## Against v0.1.0

`ROWS=basic scripts/bench-rehearsal 40000 3000 60000 10301`, with a new seed and `GOEXPERIMENT=simd`. Each version uses its own script and generates
its own default fleet, which is now `calm`. The script checks each rehearsal's status. [The first version](first-version.md) has the steps in between.

| Measure | v0.1.0 (57d3dfd) | bfa0edd | Gain |
|---|---|---|---|
| Safe change on a new snapshot, s | 4.8, 4.6, 4.8 | 1.5, 1.6, 1.5 | 3.2 |
| The same, core-seconds | 45.9, 42.3, 43.0 | 17.5, 18.5, 17.5 | 2.5 |
| Safe change, controls stored, s | 1.3, 1.4, 1.4 | 0.4, 0.4, 0.4 | 3.5 |
| The same, core-seconds | 28.2, 28.8, 28.8 | 2.4, 2.3, 2.3 | 12.5 |
| Harmful change, controls stored, s | 12.5, 11.9, 12.1 | 1.6, 1.5, 1.5 | 8.1 |
| The same, core-seconds | 232, 229, 231 | 34.0, 34.5, 33.9 | 6.8 |
| `--no-reuse`, s | 2.7, 2.8, 2.9 | 1.2, 1.3, 1.3 | 2.2 |
| The same, core-seconds | 53.1, 53.9, 54.8 | 27.2, 27.6, 27.3 | 2.0 |
| `snapshot create`, s | 2.6, 3.4, 3.3 | 2.0, 2.1, 1.9 | 1.7 |
| Sum of peak memory, GiB | 4.1, 4.1, 4.1 | 5.2, 5.3, 5.3 | **0.77** |

The virtual cores waited for the host for 2 to 3% of v0.1.0's CPU time, and for under 1% of bfa0edd's.

## Against bc927a7

A `busy` fleet is much faster. **A `calm` one is still slower, and a worker takes more memory.** These are the medians of the latest measurements in
[a burst's time](burst.md#results) and [the cost of one run](run-cost.md#totals), which have the commands and the causes. They were not repeated at bfa0edd.

| Measure | bc927a7 | Latest | Gain | Source |
|---|---|---|---|---|
| `busy` burst: longest wait | 136 s | 20.5 s | 6.6 | Burst, at 3357d2c |
| Its median wait | 100 s | 2.6 s | 38 | The same |
| Its core-seconds | 3,956 | 746 | 5.3 | The same |
| `calm`: a change to one service | 0.12 s | 0.23 s | **0.52** | Burst, at d33178f |
| A change to a hub | 0.4 s | 0.4 s | 1.0 | The same |
| A harmful change | 1.5 s | 1.6 s | **0.94** | The same |
| A fleet-wide change | 0.6 s | 1.2 s | **0.50** | The same |
| Peak memory per worker core | 105 MiB | 196 MiB | **0.54** | The same |
| One run of `slow-provisioning-surge` on `busy` | 3.09 s | 0.54 s | 5.7 | Run cost |
| One run of `surge-fleet` on `busy` | 1.66 s | 0.58 s | 2.9 | The same |
| One run of `no-fault` on `calm` | 0.028 s | 0.093 s | **0.30** | The same |
| Core-seconds of a fleet-wide change on `calm` | 13 | 18 | **0.72** | The same; bc927a7's figure is from the earlier series below |

## History: the first dense model against bc927a7

The totals above replace these figures. They too are medians of three alternating runs on one idle 32-core machine.

### The main job on a calm fleet is slower

`scripts/bench-rehearsal 40000 3000 60000 9811` and `twin bench halt`, at acda21f.

| Measure | bc927a7 | acda21f |
|---|---|---|
| `snapshot create` | 1.8 s | 2.2 s |
| Safe change on a new snapshot | 1.3 s | 2.0 s |
| Harmful change | 1.4 s, 27 core-seconds | 3.1 s, 67 |
| Median single-service change | 0.14 s, 0.8 | 0.36 s, 2.5 |
| Hub change | 0.4 s, 2.8 | 1.2 s, 14 |
| Fleet-wide change | 0.7 s, 13 | 3.1 s, 73 |
| `explain` | 1.5 s | 2.6 s |
| Peak memory per worker core | 111 MiB | 609 MiB |
| Halt; with 12,000 agents restarting | 0.31 s; 2.2 s | 0.31 s; 2.7 s |

No service sleeps any more, so every full run executes 6.5 million events, and a calm run without faults takes 0.13 s instead of 0.033.
Some verdicts of a fleet-wide change also take four or eight pairs. Shards are not the cause here: with `--partitions 1`, that change costs 90 core-seconds.
The growth in memory was not profiled.

### Heavy runs are faster

`twin bench scenario FLEET NAME --engine sequential` on `busy` with seed 41. The target was six times.

| Scenario | bc927a7 | Dense model |
|---|---|---|
| `surge-fleet` | 1.60 s | 0.72 s |
| `slow-provisioning-surge` | 3.08 s | 0.73 s |

[One queue](one-queue.md) compares the bursts, and [the testbed](testbed.md) the accuracy.

### What we meant to try next

1. Skip the lanes of services whose inputs and state did not change, which would restore the calm figures.
2. Bound the pairs of a borderline fleet-wide change. Such changes are most of a busy burst's work.
3. Label the 23 of 240 changes of up to 2% CPU that the busy bursts blocked with the oracle. It is not known whether they do harm.
