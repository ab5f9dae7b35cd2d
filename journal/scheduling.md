# Scheduling: placement, stragglers and one scheduler for the cluster

## Problem

A rehearsal is 50 tasks. A task is several times cheaper on a worker that already has the scenario's control run, but a
burst must also use every core. Placement has to trade the two, and to keep the tail short when workers are slow.

## Method

The scheduler is a step function, so its policies were compared in virtual time, with simulated workers:
`go test ./internal/scheduler -run '^$' -bench . -benchtime 1x`. The costs are **assumed**, taken from the project's targets
before the model existed: a control run takes 2 core-seconds (log-normal over scenarios), a single-service candidate a fifth
of its control, a fleet-wide one as much as its control. A simulated task uses one core, and all changes come from one
submitter. The numbers rank policies; they are not measurements of the product. Bursts are means of five seeds.

## Each rule by itself

p99 wait in virtual seconds, with one rule removed at a time (by a temporary edit; none is behind a switch). Columns are
workers x cores. "Slow" is 200 changes on 32x4 with three workers at a fifth of their speed and one frozen; the same load
without faults gives 5.9 s.

| Policy | Burst 8x4 | Burst 32x4 | Burst 128x1 | Burst after a leader change | Slow | Drain 200, 8x4 | Drain 200, 4000x1 |
|---|---|---|---|---|---|---|---|
| **Chosen** | 19.9 | 9.7 | 11.5 | 5.7 | 7.4 | 180 | 9.7 |
| No affinity: least loaded worker | 39.0 | 16.6 | 18.8 | 14.2 | 30.5 | 201 | 10.9 |
| Strict affinity: no stealing | 21.3 | 10.7 | 30.6 | 7.1 | 12.5 | 201 | 206.5 |
| Steal whenever a core is idle | 20.2 | 12.5 | 13.5 | 7.7 | 7.7 | 180 | 11.3 |
| Holders by rendezvous hash alone | 20.9 | 9.7 | 11.5 | 6.1 | 8.2 | 180 | 9.7 |
| Arrival order, not longest first | 20.4 | 10.7 | 11.7 | 6.9 | 7.4 | 180 | 10.0 |
| Start tasks on a holder that still computes the control | 21.1 | 11.8 | 11.5 | 8.5 | 7.5 | 181 | 9.7 |
| No new holder for a backlog while all cores are busy | 20.5 | 9.7 | 11.5 | 5.7 | 7.4 | 182 | 8.8 |
| A new leader forgets the holders | 19.9 | 9.7 | 11.5 | 8.4 | 7.4 | 180 | 9.7 |
| No classification of slow workers | 19.9 | 9.7 | 11.5 | 5.7 | 15.8 | 180 | 9.7 |
| No duplication | 19.9 | 9.7 | 11.5 | 5.7 | 8.2 | 180 | 9.7 |

What the gains cost: longest-first raises the median of the 8x4 drain from 94 to 120 s, because the fleet-wide changes go
first; the p99 is the number that matters, so it stays. Eager stealing has the better median on a warm cluster (2.0 against
2.5 s) but stores 203 control runs instead of 55. The backlog rule loses 0.9 s on 4,000 workers and lowers that drain's
median on 8x4 from 135 to 120 s.

Wrong guesses:

- Duplication was expected to be the cure for stragglers. It gains 0.8 s; moving scenarios away from slow workers gains
  8.4 s, because affinity otherwise sends a slow holder one task of every rehearsal.
- Not counting time already waited toward a steal, or only once a holder is ready, or doubling the threshold, saved up to
  a third of the control runs, but each lost 0.6 to 1.7 s on 32x4.
- Looking at only the first 200 queued tasks improved the drain's median almost as the backlog rule does (122 s), but
  lost more on 4,000 workers (10.2 s).

A worker's speed is its wall-clock time per CPU second, not its time against the prediction: task costs vary too much with
the change. That misses a CPU that is itself slow, which only the lag rule catches.

## On real processes

These runs used 4,000 hosts on 8 or 10 cores of a machine with a load average near 50, so they are noisy. Each triple is
seeds 1, 2 and 3, with the two variants run alternately.

The assumed costs were wrong: a fleet-wide change took 17 core-seconds and the median single-service one 0.08. That
suggested the **spare slot**, added after the table above, so that short tasks do not wait for long ones. Its gain is
unproven. The p99 of a burst was 1.20, 1.80 and 3.29 s with it and 1.41, 1.76 and 3.07 s without, and under the assumed
costs it loses up to 14% in virtual time. It stays because, in virtual time, a small change that arrives behind 20 s tasks
ends within 1 s.

With one of ten workers at a fifth of its speed and another frozen, the p99 over 200 single-service changes was 7.8, 7.7
and 4.8 s, against 4.4, 8.6 and 4.7 s without faults: +80%, -10% and +2%. That does not establish the target of +30%.
[Stragglers](stragglers.md) has the later work on both questions, which replaced the benchmark of the "Slow" column.

## One scheduler, not one shard per 256 workers

Before building shards, the leader was loaded with 4,000 real TLS sessions from a throwaway
program whose tasks sleep for 0.5 to 2.5 s (three real servers with `GOMAXPROCS=4`, on a busy shared machine; two runs):

| Measure | Result |
|---|---|
| Leader CPU for heartbeats alone | about 1.1 cores, mostly system calls and HTTP/2 |
| Drain of 200 changes, 10,000 verdicts | 6.2 and 7.0 s; 15.6 and 17.3 leader CPU seconds |
| Share of that CPU in `Scheduler.Step` | 9% |
| Leader's peak memory | 0.6 GiB |
| From killing the leader until all 4,000 sessions are on the next | 2.9 s in both |

The drain target is 30 s, and the scheduler is a tenth of the leader's work, so shards would add a failure mode for no
gain. The next limit is the heartbeats; terminating sessions on the followers would divide it.
Short tasks later showed other limits: see [throughput.md](throughput.md).

## 1,000 worker processes on one machine

The first attempt collapsed. Each worker offered one core, so 1,000 tasks ran on 32 cores, the load average reached 935,
the servers lost their majority (14 more terms), and the workers logged 29,000 TLS handshake timeouts. None of 200
rehearsals was answered.

| Change | Result |
|---|---|
| Pace TLS handshakes, which were 46% of the leader's profile | No gain, so removed: the failover of 4,000 sessions took 2.9 s with and without it on 4 cores, and 5.1 against 4.1 s on 2. The handshakes were a symptom. |
| Stop repeating a ledger proposal after 3 s; acknowledge heartbeats once per tick | No measurable gain on a healthy cluster. Kept: 5,200 repeated proposals had added to the collapse. |
| Give a machine's workers tasks for at most twice its cores | With the previous row and a reconnect backoff in the workers: 100 of 100 changes on a 60-host fleet answered in 25 s, no election, leader at 1.0 cores (one run, shared machine). |
