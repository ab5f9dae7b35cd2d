# The dense model against bc927a7

Three alternating runs of each commit on one idle 32-core machine; cells are medians. The releases simulate different models and scenarios,
so this compares what a user waits for, not equal work.

## The main job on a calm fleet is slower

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

## Heavy runs are faster

`twin bench scenario FLEET NAME --engine sequential` on `busy` with seed 41. The target was six times.

| Scenario | bc927a7 | Dense model |
|---|---|---|
| `surge-fleet` | 1.60 s | 0.72 s |
| `slow-provisioning-surge` | 3.08 s | 0.73 s |

[One queue](one-queue.md) compares the bursts, and [the testbed](testbed.md) the accuracy.

## What to try next

1. Skip the lanes of services whose inputs and state did not change, which would restore the calm figures.
2. Bound the pairs of a borderline fleet-wide change. Such changes are most of a busy burst's work.
3. Label the 23 of 240 changes of up to 2% CPU that the busy bursts blocked with the oracle. It is not known whether they do harm.
