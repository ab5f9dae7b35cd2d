# Warm recordings

## Problem

A rehearsal right after a new recording waited for the workers to load it and to execute its shared controls. At 470,000 hosts that is about 25 s, every 15 minutes.

## Options

- **A state in the ledger,** "stored but not current". Every reader of the latest recording would have to know it, and a failed leader could leave a recording pending.
- **A wait inside the request that stores the snapshot.** It would outlast clients' timeouts, and existing programs would get the delay unasked.
- **Chosen: the uploader polls the leader between the upload and the store.** The ledger is unchanged, a new leader starts again at the next poll, and any error only means a cold recording.
  A warming that nobody polls ends after 15 s.

The controls have the current mix on the new recording. Its times of pushes are rounded to the old window, so the first rehearsals repeat the services that were pushed since, as differential runs.

Four replicates of each scenario are warmed, on one worker, because a narrow verdict reads all four logs. I did not warm all 32: they would take about 8 GB at the reference size, and most are never read.

## Memory

Decoded snapshots had 15% of a worker's limit, and a load first evicted four times the size of the packed samples. So a worker of 4 GiB dropped the current recording to load the next.
The two latest now have 40%, and the telemetry of each goes to a file above 20%. The controls of the current recording were also evicted after a minute without use, as soon as one of the next was stored.

## Measurements

One worker with two cores and 4 GiB, on a loaded machine, once. The fleet is `busy` with 470,000 hosts, 28,000 services, 560,000 calls, 60 s samples and seed 77, under one zone loss.

| Step | Result |
|---|---|
| Warming of the second recording | 25.6 s |
| A change to one service right after it | 1.8 s and 2.9 core-seconds, all differential |
| Peak memory with both recordings and their eight logs, after a further rehearsal on the old one | 3,610 MiB |

At the reference size, each by itself:

| Change | Before | After |
|---|---|---|
| `Derive` skips the services whose pushes are equal, and starts from the latest derived snapshot | 90 ms | 4 ms |
| Parquet utilizations are converted directly, and repeated timestamps and flags are formatted once: core-seconds of `snapshot.Build` | 10.9 | 7.0 |

A direct conversion differs from that of the text at a rounding tie, because a `float32` lies beside its decimal. Values near a tie or out of range still take the text's path, so a snapshot's ID is unchanged.
Row groups are read in parallel, so a file with a single one uses one core.
