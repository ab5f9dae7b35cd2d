# Runs in a row, and runs repeated

## Problem

A burst of 20 changes on 400,000 hosts took 97 to 122 s on 1,000 one-core machines, against a target of 30 s. A fleet-wide or harmful
verdict executed up to six long runs in a row, and the burst cost 97 times the reference one. Delegating whole pairs to four random
neighbors left control and candidate in series, and no worker knew what another had computed.

A probe of single runs at that size (311e6e8, busy machine) decided the design:

| | Light scenarios | Heaviest scenarios |
|---|---|---|
| Control run with its log | 0.1 to 4 s | 8 to 17 s |
| Log | 39 to 50 MB | 51 to 84 MB |
| Records, which are all that judging reads | under 1 MB | 1.5 to 5.5 MB |
| Differential run of a harmless change | 0.1 to 0.3 s | 0.1 to 0.9 s |
| Differential run of a harmful change | 0.1 to 1.6 s | 0.8 to 15 s |

So a result is cheap to send. And in exactly the scenarios that decide the wait, a harmful change gains little from a control log.

## Design

| Choice | Alternative, not built | Reason |
|---|---|---|
| Delegate one run, and return its records | Return per-service metrics | The rule can change without changing the protocol |
| The leader names holders and leases idle cores | Rendezvous hashing among workers | A hash owner may be busy, the leader would put tasks on cores that peers use, and each probe of a new peer costs a handshake |
| Demands are listed in heartbeats | Runs as scheduler tasks | A new leader rebuilds them like all other state, and a lease ends with its attempt |
| Compute a long control on up to four workers | Send its log | At the measured 13 ms of CPU per MB and 40 MB/s, three copies of 76 MB were estimated at over 3 s. Further holders are ready about as soon, and cover the loss of the first. |

## Measurements

Delegation of single runs by itself (3377f37 against a757b77), reference fleet, 32 cores on a machine that ran nothing else, alternating.
That cluster has few idle cores, so this mainly shows that nothing got worse. The host delayed the first old run.

| | Before | After |
|---|---|---|
| Longest wait in two bursts of 20 | 4.9, 3.2, 4.1 s | 3.2, 3.0, 2.5 s |
| The same, fleet-wide changes | 4.0, 2.3, 2.8 s | 2.2, 1.9, 1.9 s |
| Drain of 150 changes | 26.2, 20.6, 21.0 s | 19.5, 21.6, 17.7 s |

One burst on 120 one-core machines at 400,000 hosts, counted from `TWIN_DEBUG=1` logs. Each column is a single run. The second also has
the new verdict rule, which needs fewer replicates, and a faster model, so only the ratio of executed to distinct runs is this change's own.

| Runs: executed / distinct | 3377f37 | 64570a7 |
|---|---|---|
| Controls of replicate 0 | 448 / 201 | 280 / 201, with the second holders after the burst |
| Controls of later replicates | 214 / 135 | 103 / 101 |
| Placebos | 105 / 66 | 63 / 62 |
| Inert pushes of fleet-wide changes | 31 / 17 | 8 / 8 |
| Runs without change or fault | 215 / 10 | 145 / 10 |
| Core-seconds of all tasks | 3,160 | 1,524 |
| Longest wait; loading ended after 12 to 22 s | over 75 s | 42 s |

The fault-free runs are the bases of other controls. They took 141 s in all and are on no critical path, so they stay repeated.

## What that timeline showed

| Observation | Change |
|---|---|
| A wrong guess from the probe: harmless changes diverge too. In each of four scenarios, two to four of 17 executed 10 to 52% of the events, and queued on one holder. | A further holder per 2 s of a control's duration |
| A fleet-wide task with a chance violation took two runs of 10 s in a row | After 3 s, offer its placebos and replicate 1 speculatively |
| A task gave its core back while it waited, and later started a full run beside the next occupant: 16 s instead of about 8 | It waits for a core, ahead of queued tasks |

Reading the scheduler with these costs in mind found three more: the task that computed a control held it back until its own candidate
had ended; relative tasks shared the core of a running control; and a holder's share of its cores divided a learned cost by the prior one.

## In virtual time

The scheduler simulation has no replicates, so it shows only the effects on placement. Cells are the p99 in seconds and the control runs.

| Policy | Burst 16x8 | Burst 128x1 | Drain 200, 4000x1 |
|---|---|---|---|
| Before | 10.2; 59 | 13.8; 149 | 10.6; 4,006 |
| Fleet-wide tasks fetch the control; controls are tasks of their own | 8.5; 53 | 14.4; 134 | 9.4; 3,006 |
| And at most one steal per scenario and step (not kept) | 8.5; 53 | 15.1; 100 | 16.9; 1,179 |
| **Chosen:** the second row, and further holders of long controls | 8.6; 78 | 12.8; 119 | 9.4; 3,006 |

## On 200 machines, with a power loss

Once [loading](snapshot-distribution.md#a-mesh-in-place-of-the-trees) ended 4 to 9 s after the upload, the runs decided the wait. The longest take 9 to 14 s there, twice
as long as on a quiet machine. Each row is one burst in which 20 machines lose power; "new" marks the first on its machines.

| Commit | Seed | Power loss after | Longest wait | What ended last |
|---|---|---|---|---|
| 3edbe80 | 101, new | 2 s | 29.6 s | Three diverging differential runs on their control's only holder, two of them on one core |
| | 102 | 8 s | 19.3 s | One long run |
| bb59164, with the first two changes below and model version 4 | 101, new | 12 s | 25.3 s | A diverging run after a late replica. A relative task in the spare slot slowed a fleet-wide run. |
| | 103 | 3 s | 25.5 s | A fleet-wide candidate, then its placebo, then the placebos of replicate 1 |
| ff5a53f, with all, and a rule that dismisses sooner | 201, new | 13 s | 23.3 s | One run of 14 s, and a task that restarted |
| | 202 | 3 s | 17.7 s | |
| | 203 | 8 s | 23.2 s | One run of 18 s |
| 3a8ed1f on the same machines | 202 | 3 s | 28.0 s | |

`BenchmarkBurstOnLargeFleet` has these costs in virtual time, without replicates or relative scenarios. Cells are the p99 in seconds, as a mean of ten seeds.

| Change | 60 workers | 180 | 900 |
|---|---|---|---|
| None | 42.4 | 29.2 | 26.1 |
| Two tasks of a long control do not share a core | 42.8 | 27.2 | 24.7 |
| And replicas of long controls precede queued tasks | 42.8 | 26.1 | 24.6 |
| **Chosen:** and a long attempt moves from the spare slot to a free core, and long relative tasks take no spare slot | 41.3 | 26.1 | 24.6 |
| The third row with a holder per second of a control, not per 2 s (not kept) | 42.8 | 25.9 | 24.3 |
| That with six holders (not kept) | 42.8 | 25.9 | 24.3 |
| Instead, tasks behind a diverging run become full runs (not kept: a new kind of task, for little gain at this size) | 35.1 | 25.5 | 24.0 |

The placebos of replicate 1 are now offered with its pair, and the reserve for speculation no longer counts standby workers, which had doubled it. Neither was timed by itself.
What remains is one long run after the load. The leader does not duplicate an attempt that has delegated runs, however slow its machine is.
