# Keeping a small change small

## Problem

A verdict compares two runs, and differential execution runs only the LPs that differ. Both need a small
change in one service to leave unrelated services alone. In the earlier prototype, making one service 2%
cheaper during a zone loss put about 300 services over the margins.

## Design

- Deviations are truncated on a logarithmic grid with a deadband.
- The CPU metric averages over a minute, so a default hot reload (10% for one tick) is below the deadband.
- Shared queues report a delay on a grid. Zones answer at once and keep no identity of a spare or a request.
- A repair is charged against the zone's limit for a fixed duration, whatever the host's own.
- State is canonical: expired timers are zeroed, and a service's epoch follows from its wake time.

## Each option by itself

Reference fleet, the most called service 2% cheaper (`hub-cheaper.yaml`), one pair of runs in each of the
50 built-in scenarios. "Differing" sums the services whose records differ, out of 150,000. Each row
changes one constant of the first row. The counts are deterministic.

| Variant | Differing | Mean events per control |
|---|---|---|
| As designed, 4 grid steps per doubling | 1,314 | 587,000 |
| Autoscaler sees the whole hot reload | 17,804 | 600,000 |
| Deadbands of 0.1% | 16,022 | 678,000 |
| Exact queue delays, in ticks | 1,847 | 587,000 |
| Repairs charged for the host's own duration | 1,314 | 588,000 |
| 32 grid steps per doubling | 1,240 | 608,000 |

No variant put a service over the starting `failed_requests`, `error_spike` or `churn` margins. The same
count for `safe.yaml` (2% more CPU on an ordinary service) is 73.

Two guesses were wrong. The fixed repair charge gained nothing on this change; it stays because it is no
more code. And a coarse grid does not lower sensitivity: the deadband does.

## Grid resolution

Truncation biases every hop downward, so the grid should be as fine as its cost allows. The last two
columns are a fleet-wide surge to three times the demand.

| Steps per doubling | Mean events per control | Differing (`safe.yaml`) | Failed requests in the surge | Its events |
|---|---|---|---|---|
| 4 | 579,000 | 73 | 0.747% | 3.9 million |
| 16 (chosen) | 596,000 | 83 | 0.903% | 5.6 million |
| 64 | 607,000 | 93 | 0.907% | 7.8 million |

With 16 steps a deviation takes 37 ticks to leave a call cycle. The test's limit of 36 had been a guess
that suited 4 steps. A first replacement, 48, also passed with a damping of 0.91 (44 ticks) and 0.92 (48), as a
review showed. It is now 38.

## Noise from reloads

At first, every `reload: restart` drained the host and rolled over four minutes. Services of one to three
hosts then had an outage at each membership push, and a change that only moved a push in time looked like an
error spike. Services over a margin, summed over 50 scenarios, for two harmless changes:

| Rule | `hub-cheaper.yaml` | `fleet-wide.yaml` (scenarios) |
|---|---|---|
| Drain, four minutes | 4 | 176 (49) |
| Overlap the processes below four hosts; pace by the recorded `startup_time` | 0 | 117 (7) |
| The same for config pushes; regenerated fleet | 0 | 98 (4) |

Of the last 98, 82 are in the fleet-wide threefold surge and 14 in the fleet-wide `false_health` fault. There
the spares and the repair limit probably decide by lottery who suffers. Only replicates remove that noise.

## A false pass

A deployed `crash: always` or `crash_after` acted only on processes that started after time 0, so it could
pass. The test that every key changes the trace had missed it, because its faults restart hosts.
`TestDeployedAndPendingChangesActOnInitialHosts` runs without a fault.
