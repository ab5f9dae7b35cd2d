# Mechanisms from a running system

## Problem

Against real HTTP servers near their tipping points, the model of bc927a7 agreed in 162 of 220 experiments, and 46 of its 58 errors were false passes.
All labels here are model-labelled. These experiments were used to choose the mechanisms, so none of the figures is a held-out accuracy.

## First experiments

| Queue mechanisms on a chain of three tiers, cumulative | Wrong of 82 |
|---|---|
| None | 23 |
| Timeouts from the recorded median and 99th percentile | 16 |
| A finite G/G/c queue, with the backlog as state | 10 |
| Hosts that shed load keep answering probes | 9 |
| The autoscaler sees a one-minute mean | 7 |
| Deep probes fail independently; retries settle within a tick | 6 |

| Call mechanism | What was missed without it |
|---|---|
| Load is not damped in cycles, and is rounded to nearest | Collapses of 25 and 19 points: a 2.1x surge arrived as 1.94x |
| A request waits for its soft calls | Losses of 6 and 26 points |
| Hard callees outside a cycle fail independently | Half of the excess errors |
| The backlog counts requests, and each host has its own probe phase | 30 invented restarts |

## The testbed's development experiments

The majority of five simulated replicates was compared with one real run. The error is that of the failed-request share, in points.
The set changed while the testbed was built, so compare rows only within a group.

| Variant | Agree | Error | Kept |
|---|---|---|---|
| The mechanisms above | 97 of 107 | 3.42 | |
| Hosts that fail probes are unready for the autoscaler, even while the balancer fails open | 97 | | Yes |
| A slow machine is slow in every boot; boots are rounded up | 98 | | Yes |
| Random load in each tick | 95 to 97, against 99 without | 4.0, against 3.46 | No |
| Without one fleet whose real runs were distorted | 98 of 104 | | |
| Each removed host has its own drain time | 99 | | Yes |
| Rolling restarts take the oldest process first | 99 | 2.21 | Yes |
| More experiments | 122 of 132 | 2.82 | |
| Congestion stretches the latency distribution instead of shifting it | 123 | 3.59 | No |
| With that, a short queue of 4 or 8 requests per worker; expiry in the loss formula | 120; 119 | | No |
| Retries after a timeout are correlated, and late replies count as failures | 125 | 2.68 | Yes |

The last row predicts 28 of the 34 runs that never recover. The misses include collapses of a hub or a long queue, and runs that tip by chance.
Noise in the load lowered the agreement.

## Large fleets

With queues, one overloaded hub without load shedding can take a large fleet down. With the default service time of 50 ms everywhere, the `busy` fleet lost 27 to 30%
of its requests that way. With service times from its generated metrics, a zone loss costs 0.65% and a 1.5x surge 9.3%, and both recover.
No running system of that size has confirmed either result.

## What the transcripts found

- A fault's start and duration were rounded separately, so two steps of a load ramp could overlap by a tick and multiply.
- After a recorded push that changed `cpu_cost`, a replay added latency that the recording already had.
