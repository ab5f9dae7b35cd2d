# One queue for verdicts and their runs

This replaces the designs of [scheduling](scheduling.md), [stragglers](stragglers.md) and [critical path](critical-path.md).

## Problem

At bc927a7 a burst on a busy fleet took 19 s on 128 cores, and still 15 s on 996. A verdict was a chain of runs: one took 39 s for
39.6 core-seconds while most cores idled. The leader scheduled tasks, and a second protocol of offers, demands, grants and leases scheduled
the runs inside them. A step had eight placement passes, the leader guessed which logs a worker held, and an urgent change waited for
running batch work.

## Design

Everything is a task with an ID that is a digest of its content, in one queue. The unit that a verdict hands out is the **pair**, not the run.
On the busy profile a run's result has 7 to 9.5 MB, and a comparison 10 to 36 kB. So comparisons pass through the leader, which
deduplicates and caches them, and a result crosses the network only when a full candidate fetches its control's. Judging on the leader was
rejected on an estimate: it would triple the leader's load. Compressing a result with S2 halves it for 30 ms of CPU, and was not adopted.

Each worker has a run queue in which runs pause for more urgent ones. Non-test lines, before and after: `scheduler` 2,600 and 2,062,
`worker` 2,260 and 1,304, `rehearsal` 1,650 and 1,008. Of those removed, about 280 moved to `workerlink` and 220 to the tests, the execution
of a run moved to `engine`, and `runqueue` is new, with 170.

## Each rule by itself, in virtual time

`go test ./internal/cluster/scheduler -run '^$' -bench Burst -benchtime 1x` runs the real scheduler against simulated workers, with
full runs of 0.25 s and no network delay. It ranks policies, and does not measure the product. Cells are the p99 of 600 changes in seconds.
Faults hit a tenth of the workers. The table predates the three changes of the next section.

| Policy | 16 of 8 cores: no fault; frozen; slow | 1,000 of one core: the same | 200 changes at once on those |
|---|---|---|---|
| All rules | 2.21; 2.76; 2.97 | 2.16; 2.53; 3.68 | 3.63 |
| A control runs before its full candidate, not beside it | 3.03; 3.38; 3.66 | 2.95; 3.04; 4.21 | 3.49 |
| No second attempt after 0.35 s of silence | 2.21; 3.26; 2.97 | 2.16; 3.46; 3.68 | 3.63 |
| No detection of slow workers | 2.21; 2.76; 4.84 | 2.16; 2.53; 6.14 | 3.63 |
| No further holders for a backlog | 2.21; 2.73; 2.96 | 2.16; 2.53; 3.60 | 12.83 |
| Blocked rehearsals keep their position | 2.22; 2.60; 2.97 | 2.16; 2.53; 3.58 | 3.33 |
| One differential task per core | 2.22; 2.72; 2.93 | 2.16; 2.53; 3.33 | 3.37 |
| No second attempt of a paused task | 2.21; 2.76; 2.96 | 2.16; 2.53; 3.68 | 3.63 |

The last three gain nothing here. Blocked rehearsals go last because their answer is known, although that costs up to 9% of this p99.
The second task per core hides a round trip, which the simulation lacks. The second attempt is for a task that is stuck on a live worker.

## On 128 real cores

16 virtual machines of 8 cores, whose speeds differed by up to 1.8 times, with three servers of 4 cores.
`twin bench load --mode burst --profile busy --bursts 3 --seed 1`, without faults and with debug logs. Each row is **one** run of the same 60 changes,
so differences under about 10% mean little.

| Version | Median, s | Longest, s | Single-service: median; longest | Core-seconds a burst |
|---|---|---|---|---|
| First | 3.4 | 18.4 | 2.3; 9.0 | 1,828 |
| A run that spreads counts as a full run; prewarming waits for most workers; a longer wait for a control's holder | 2.7 | 16.8 | 2.4; 4.9 | 1,699 |
| That, without speculative replicates (on 120 cores: a worker did not start) | 2.9 | 17.6 | 2.1; 4.2 | 1,521 |
| **Chosen:** the second row, and changes take turns on each worker | 2.3 | 16.6 | 1.7; 4.3 | 1,622 |
| That, without shards on idle cores | 1.8 | 19.6 | 1.4; 4.5 | 1,614 |

Speculation costs about a tenth of the work, and shows no gain on a saturated cluster. It stays for clusters with idle cores, where
its gain is not measured. Shards on idle cores shorten the longest chains, and delay some short changes.

## Against the targets

On the same machines, with `twin bench load --mode burst`.

| Load, one run each | Result | Target |
|---|---|---|
| `busy`, 15 bursts with faults (`--profile busy --bursts 15 --seed 7 --period 25s`) | 300 of 300 answered; median 3.7 s, p90 13.1, **p99 21.7**; 12% of the work on several shards, none on several machines | 4 s |
| Its single-service changes; its fleet-wide ones | Median 2.4 s; 13.0 s | |
| Its first failing verdicts | Median 1.3 s, p99 9.4 | 2 s |
| `busy`, 3 bursts without faults (`--seed 1`) | Longest 16.6 s; **1,622 core-seconds** a burst | 400 |
| bc927a7, the first of those bursts, on another window of that fleet without service metrics | Median 29.6 s, longest 36.3; 3,784 core-seconds. It ended after 38.2 s, against 18.4 now. | 4 times as fast |
| `calm`, 8 bursts with faults (`--bursts 8 --seed 2 --period 13s`) | Median 0.9 s, **p99 7.1**; at least 515 core-seconds a burst, 48% of the work on several shards. A single-service change: 1.6 core-seconds. | 2 s; 3 |
| `calm`, 12 bursts with faults, whose snapshots were not prewarmed | Median 1.5 s, p99 5.3 | |
| `calm`, 3 bursts without faults and without shards on idle cores | Median 0.7 s, longest 3.8; 326 core-seconds | |
| `incident`, one single-service change at once on each of 5 new snapshots | **Median 2.1 s**, longest 2.6 | 4 s |
| An urgent fleet-wide change on `busy`: idle; after a batch `cpu_cost: 10` was submitted | 2.9, 3.0 s; 3.9, 4.2, 5.5 s | 1.5 times |

In each period, one process got SIGSTOP or SIGKILL, 4 to 6 s after the upload began: the busiest worker or the leader, in turn. No machine lost power.
No answer was wrong, and 6 verdicts that were computed again on the sequential engine were equal. On `busy`, 23 of the 240 changes of up to 2% in CPU cost were blocked.

Shards on idle cores double the CPU time of a lone fleet-wide change, and probably cost `calm` more than they gain. The default was not
measured there without faults, so that comparison is open.

## Wrong guesses

- The design assumed full runs of 0.15 to 0.5 s and 400 core-seconds a burst, at which the simulation meets the target. Real controls cost 0.6 s,
  and candidates 0.85 s. A fleet-wide change of up to 2% in CPU cost often does real harm on this profile, too little to confirm quickly: two of six
  took 1,100 core-seconds each. **The burst is bound by that work, not by scheduling:** 1,622 core-seconds fill 128 cores for 12.7 s.
- A differential run was taken to be short. About a quarter of the narrow changes' first candidates spread, and those filled their holders' capacity for short runs.
- A full run executed its control itself if the holder was late by half a run. Under load that repeated 4% of the work.
- The largest gain came from the verdict rule. Testing a harmful change once without faults, for all scenarios, cut a burst on 4,000 hosts from 225
  to 83 core-seconds. The queue executes those pairs once, because their IDs are equal.

## What it costs the leader

`scripts/bench-servers --speed 4` with 1,000 fake workers and 3,000 changes, alternating, three runs each: 335 to 344 µs per verdict and 20,400 to 21,300 verdicts
a second before, and 462 to 475 µs and 17,200 to 18,500 after. Other changes lie between those commits. In a profile, the scheduler's step is 5% of the
leader's time, and validating changes 11%.
