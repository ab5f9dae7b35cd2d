# The first version

v0.1.0 is commit `57d3dfdd64a8e990e8f81e7c32ef8fa4f72b9776`. Later versions are measured against it with
`scripts/bench-rehearsal`.

## Acceptance at that commit

Reference fleet, 3 servers and 8 workers on one 32-core machine that other jobs were overloading; one run each.

| Check | Result |
|---|---|
| `safe.yaml` on a fresh snapshot | 50 saved passes, 15.8 s, 48 core-seconds |
| `slow-start.yaml` | 31 failures, 24.9 s, 205 core-seconds |
| Sum of the processes' peak memory | 4.1 GiB |
| `zone-loss-1` digest: sequential, 1, 4 and 16 partitions, local and on the cluster | all eight equal |
| Rollbacks on the cluster with 4 and 16 partitions | 19,396 and 63,120 |
| Core-seconds for that verdict on the cluster: sequential, 1, 4, 16 partitions | 5.1, 4.8, 20.2, 41.3 |
| `snapshot check` on 251 Google jobs | 0.00 points of mean utilization error |

The last cost row set the direction for the speed work. We expected a run to take several core-seconds. The model
skips idle ticks, so a run takes about 0.4, and splitting it over four workers quadruples its cost.

## A false pass that the sample changes did not show

The first test of `twin explain` expected `crash: always` to fail without any controller. It passed `zone-loss-1`:
the model applied crash settings on a start or a push, and the initial hosts of a `deployed` scenario have
neither. The staged scenarios still blocked the change, which is why whole rehearsals looked right. The fix
precedes the tag, and a test now deploys every key and requires an effect.

## The total against v0.1.0

`scripts/bench-rehearsal 40000 3000 60000 SEED` at v0.1.0 and at `7f96ed7`, alternately, on a 32-core virtual machine that ran
nothing else. The seeds 8201, 8202 and 8203 were new. The last column is the median of the three ratios.

| Row | v0.1.0 | `7f96ed7` | Gain |
|---|---|---|---|
| Safe change on a fresh snapshot, s | 6.6, 5.7, 5.9 | 2.1, 2.2, 2.6 | 2.6x |
| Safe change, controls stored, s | 1.5, 1.6, 2.4 | 0.5, 0.3, 0.5 | 4.8x |
| The same, core-seconds | 29.9, 29.3, 45.5 | 2.9, 1.5, 1.7 | 20x |
| Harmful change, controls stored, s | 12.7, 12.8, 22.0 | 4.9, 2.3, 3.7 | 5.6x |
| The same, core-seconds | 262, 205, 408 | 63, 39, 74 | 5.2x |
| `--no-reuse`, s | 2.8, 4.3, 3.8 | 1.9, 2.2, 1.8 | 2.0x |
| The same, core-seconds | 56.6, 64.0, 76.4 | 23.9, 26.6, 27.4 | 2.4x |
| `snapshot create`, s | 2.7, 3.6, 3.6 | 2.3, 3.1, 3.1 | 1.2x |
| Sum of peak memory, GiB | 4.1, 3.9, 4.1 | 4.9, 4.5, 5.0 | 0.84x |

The host had other tenants. They delayed both versions in the first pair, but mostly v0.1.0 in the other two, so the first
pair's ratios are the cautious ones: 3.0x and 10x for the safe change with stored controls, 2.6x and 4.2x for the harmful one,
and 1.5x and 2.4x for `--no-reuse`. The model and the replicate rule changed between the versions too, so the two do not
execute the same events.

## After the work on large clusters

The same benchmark at `311e6e8` and `bab47c3`, alternately, on the new seeds 9701 to 9703. The v0.1.0 column repeats the medians above, on other seeds.

| Row | v0.1.0 | `311e6e8` | `bab47c3` |
|---|---|---|---|
| Safe change on a fresh snapshot, s | 5.9 | 4.3, 2.7, 2.3 | 1.2, 1.1, 1.2 |
| Safe change, controls stored, core-seconds | 29.9 | 2.2, 1.3, 1.5 | 1.4, 1.2, 1.7 |
| Harmful change, controls stored, s | 12.8 | 3.7, 2.7, 2.7 | 1.6, 1.5, 1.8 |
| The same, core-seconds | 262 | 62, 44, 49 | 33, 31, 34 |
| `--no-reuse`, s | 3.8 | 2.0, 1.4, 1.8 | 0.8, 0.8, 1.2 |
| The same, core-seconds | 64 | 27, 20, 23 | 15, 15, 18 |
| Sum of peak memory, GiB | 4.1 | 4.9, 4.9, 4.9 | 3.3, 3.1, 3.1 |

One ratio got worse. With process controllers, a fleet-wide change costs 1.28 to 1.34 times its full runs, against 0.88 to 1.22 before. A guess, not
tested: a candidate no longer executes on its control's worker, and so misses that worker's cache of decisions.

## v0.1.0 against model version 4

v0.1.0 and `a36f56c`, alternately, three times on the new seed 9901. The host withheld CPU mostly from v0.1.0, so the last column is the cautious ratio: its best run over the median of the new ones.

| Row | v0.1.0 | `a36f56c` | Gain |
|---|---|---|---|
| Safe change on a fresh snapshot, s | 11.8, 8.1, 4.8 | 2.2, 1.1, 2.0 | 2.4x |
| Safe change, controls stored, s | 5.7, 1.5, 3.1 | 0.2, 0.2, 0.4 | 7x |
| The same, core-seconds | 49.7, 31.2, 55.5 | 0.9, 0.9, 1.7 | 35x |
| Harmful change, controls stored, s | 32.9, 24.5, 17.4 | 2.7, 1.5, 3.2 | 6.4x |
| The same, core-seconds | 326, 298, 282 | 38, 31, 52 | 7.5x |
| `--no-reuse`, s | 7.7, 3.1, 5.3 | 1.2, 0.8, 1.3 | 2.6x |
| The same, core-seconds | 83, 60, 103 | 18, 15, 23 | 3.5x |
| Sum of peak memory, GiB | 4.2, 4.1, 4.1 | 3.2, 2.9, 3.2 | 1.3x |

## v0.1.0 against model version 7

v0.1.0 and `64d5a571`, alternately, three times on the new seed 27181, on an idle machine. The fleet is `calm`: v0.1.0 has no `busy` profile and no load benchmark. Each answer had the expected result.
The new rule needs at least four pairs of runs in each scenario, so a rehearsal that reuses nothing is **no cheaper than in the first version**.

| Row | v0.1.0 | `64d5a571` | Gain of the medians |
|---|---|---|---|
| Safe change on a fresh snapshot, s | 5.0, 4.1, 4.1 | 2.1, 2.0, 1.8 | 2.1x |
| The same, core-seconds | 44, 39, 40 | 43, 36, 36 | 1.1x |
| Safe change, controls stored, s | 1.3, 1.2, 1.2 | 0.2, 0.2, 0.2 | 6x |
| The same, core-seconds | 27.1, 26.9, 26.5 | 1.9, 2.2, 2.1 | 13x |
| Harmful change, controls stored, s | 9.2, 10.1, 9.8 | 1.4, 1.5, 1.3 | 7x |
| The same, core-seconds | 186, 198, 189 | 24, 20, 23 | 8x |
| `--no-reuse`, s | 2.4, 2.4, 2.5 | 2.5, 2.1, 2.2 | 1.1x |
| The same, core-seconds | 51, 51, 52 | 68, 60, 60 | **0.85x** |
| Sum of peak memory, GiB | 4.2, 4.1, 4.1 | 8.9, 9.0, 9.1 | **0.46x** |
