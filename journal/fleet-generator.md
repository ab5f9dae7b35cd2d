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

## The busy and incident profiles

On the calm fleet a run was cheap and a verdict quiet, so measurements on it promised too much. The goal was a mean control run of at least 0.8 s
and a heaviest of 3 s at bc927a7 for `busy`, and 2.5 s and 4 s for `incident`. These are wall times of the 50 controls on a shared machine, at 40,000 hosts:

| Generator | `busy`: mean; heaviest | `incident` |
|---|---|---|
| 10 saturated hubs, 50 hard calls per request, targets of 50 to 70% | 0.39; 1.7 s | 0.86; 2.4 s |
| 30 hubs, 200 calls, targets of 55 to 75%, three times the overloaded services (chosen), `--seed 1 --end 2027-01-01T18:00:00Z` | 0.96; 6.0 s | 2.9; 6.1 s |
| The same with `--seed 2 --end 2027-01-01T09:00:00Z` | 1.2; 6.2 s | 1.7; 4.8 s |

So `incident` meets its mean only for some seeds, and measurements should name the seed and the end. The changes of the second row were not measured singly.

A hard call that every request makes multiplies the paths to a hub at each tier. The direct and indirect hard calls of one request are therefore limited to 200,
and the rest become soft. Calls that close a cycle are soft, and made by one request in 40.

The recorded host counts had to follow the autoscaler's settings. Simulating an autoscaler would give another set of host names in every window. Instead the steps are fixed,
each host joins or leaves once per window, and the demand ramps to the level at which the autoscaler takes each step. At bc927a7 the replay's host counts are within 0.5% of the
recording's on both profiles. Services of 10 to 14 hosts are worst, with up to 5 points of utilization, because the autoscaler adds two hosts and removes one.

Stating `autoscaler.min_hosts` and `max_hosts` in `fleet.yaml` was tried and undone: a change that raises only the minimum past the maximum became invalid input, which broke
the accuracy benchmark's changes and would break users' too.

## The example service under the queue model

Two gate cases set themselves up with a change to `catalog` that must pass, and the queue model blocked both at some times of day:

| Change | Why it failed |
|---|---|
| `worker_threads: 32`, which cost 16% more CPU | Under a surge at the daily peak, failed requests rose from 0.4% to 1.4 to 2.7% |
| `repair.startup_grace: 10s`, with a 30 s start | The third counted probe is at 30 s, so repair killed some starts |

Both verdicts are plausible, so the rule was not changed. The example constants were: a thread now costs 0.5% instead of 1%, and `catalog`
starts in 20 s. Nothing else in the profiles changed.

After the model gained random bursts, `worker_threads: 32` is borderline again near the daily peak. On the 100-host fleet it fails `surge-entry-points` in 4 of 15
windows, all of which end between 16:00 and 20:00 UTC; in one, 0.31% of the requests fail instead of 0.05%. The constants were not changed a second time. So the case
`push/multiply-spreads-aborted-value`, which expects that change to pass before it tests anything, can stop in its setup at those hours.
