# Generating fleets

## Problem

Speed and accuracy are measured on generated fleets, so these need the skew of real ones, must be
stable without a change, and must slide like a real recording.

## Shape

Reference fleet, seed 1, measured at commit 3b809d7, beside the published figures for Meta's services:

| Measure | Generated | Meta |
|---|---|---|
| Hosts in the largest 1% of services | 67.3% | 67% |
| Fan-out p50, p90, p99 | 8, 50, 193 | 4, 23, 136 |
| Fan-in p50, p90, p99 | 4, 54, 250 | 1, 19, 172 |
| Services that call the hub | 40% | 40% |

The degrees are higher because 60,000 calls over 3,000 services fix the mean at 20. There are 16,265
hard, 43,574 soft and 161 boot calls, 225 mutual pairs and 75 self-calls. Sizes follow a
Zipf-Mandelbrot law: the largest service has 2,920 hosts and the median 3. By my estimate plain Zipf would
reach 67% only with over a quarter of the fleet in one service.

Two choices make the fleet sturdier than a careless real one: hard calls go only to services with at least three hosts,
and boot calls only to services with at least 30, never in a cycle.

## Sliding

Every sample is a hash of the seed, the host and the absolute time, so a later `--end` continues the
recording. Membership was the hard part: the format allows one run of membership per host, and every
host must appear in every window. An absence of one sample less than the window is the length that
satisfies both. Of the autoscaled services with 20 or more hosts, 40% release two tenths of their hosts for that long
each day, in steps that follow a demand ramp.

## Recovery

At commit 499dd92, on the reference fleet, no service of any of the 50 control runs for `safe.yaml`
violates the `recovery` check against the recording. `safe.yaml` passes all 50. `slow-start.yaml` fails 31,
each with `repair.restart -> autoscaler.scale_up -> pusher.push`, which is cyclic in 30.

## The slow-start loop

Scenarios in which that chain was cyclic, on 400 hosts with seeds 1, 2 and 3:

| Settings | Cyclic |
|---|---|
| Callers use `reload: restart` | 0, 0, 0 |
| and target tracking | 0, 0, 0 |
| and a 90 s start | 0, 0, 0 |
| Callers and `checkout` use `reload: restart`, and `checkout` calls `web` back | 38, 7, 32 |
| and callers use target tracking (chosen) | 30, 19, 35 |

Without the call back, nothing returns from a push to the slow hosts. I checked that `safe.yaml` still passed
and missed that the cycle was now unstable by itself: any push to its services started a permanent
scaling oscillation (35 reversals in `no-fault`), which failed harmless changes. A 20 s start, a
warm-up cost of 1.2 and a CPU target of 0.6 made it settle. A generated cycle has to be tested with a harmless push
into it, not only beside it.

## Cost

Writing 400,000 hosts and 30,000 services as 11 GB of CSV took 42.1, 11.3 and 11.4 s on 32 quiet
cores, with a peak of 2,446 MiB. `generator.GenerateSnapshot` skips the files and gives the same ID.
