# The first version

v0.1.0 is commit `7f05f0286b3cee19399b2b597799f7de870d8a21`. Later versions are measured against it with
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
