# A running system as the judge of the model

## Problem

The accuracy benchmark compared the model with labels that the model's own assumptions produced. A temporary testbed had found agreement in only 72 to 77% of experiments near
tipping points. The measurement had to become permanent, and independent of the model. docs/testbed.md has the method and the results.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Time | Compress only the control plane, or everything | Everything, by 5. A queue then fills in the same time relative to a probe as it would uncompressed. The price is slow services, with 50 to 400 ms of work per request. |
| Six hours of telemetry | Record 72 real minutes; write CSV directly; repeat ten minutes | Repeat them, but through promtool and `twin fleet import`, so that the importer is tested too. |
| Locating tipping points | Bisect with the model; a real pilot | The pilot, of about 230 runs. The model's own tipping points would choose the cases by its errors. |
| Changes | Through agents; deployed from the start | Deployed. The gate refuses to push the harmful half. |
| Weighting of failed requests | By attempts; by minute | By minute, as twin does. By attempts, surges and retries made the same outcome look several points worse. |

## Cost and distortion

I expected 0.13 core per run and measured 0.39, with about 16 context switches per request in a server. A timer slack of 2 ms on the servers alone took the total from 7.2 to 5.7 cores
for 17 runs, and SCHED_BATCH on top to 5.4. The stored runs used a slack of 1.5 ms (`/proc/self/timerslack_ns`).

At 18 or 19 runs per eight-core virtual machine, one machine of nine was distorted in one batch, and most runs of another, during which other virtual machines were busy. At 14, one of 33 was.
On a shared machine `nice` did nothing until the testbed had its own scheduler autogroup.

Three faults of the testbed itself showed up as disagreements:

- Servers that burn CPU served half of their capacity when saturated. They now run at a higher priority, and the earlier runs were deleted.
- Initial hosts had no CPU sample for a minute, so the autoscaler acted late. Most development runs predate that fix, and also the stock repair's new backoff.
- Two harmless changes failed in a batch with 0.2% of late requests, probably from one stall. That batch was dropped, and the limit on the largest lag added.

## The development set misled

The frozen model agreed in 157 of 164 development experiments, with the restarts of all 8 loops within a factor of two. On the final set it agreed in 121 of 147, and in no loop.
There are two reasons, which this measurement cannot separate. The model was adjusted to the development set. And that set's doses cover each whole sweep, while the final doses are within one step of the tipping point.

Four pilot sweeps failed at every dose and are not in the final set. The predictions are from commit 2353ba8. At 8473196 the source agrees in 123, and passes 9 costly changes instead of 10.

The model's authors and the testbed's agreed on the meaning of each key beforehand, such as that probes wait in the queue. The attribution of the misses in docs/testbed.md comes from
six traces and from the sweeps' definitions, not from ablations.

## What to try next

The final set has now been read, so a change to the model needs a new one (`plan --near pilot --seed 2`, or better, new fleets).

- Probes that fail by chance when the queue's delay is near their timeout. In `shared-store/retry-budget@0.11`, real hosts kept being ejected and restarted at 15% more load than recorded, and twin recovered in three minutes.
- Start times and repair deadlines in milliseconds, with the wait for the next probe. In `reload-loop/short-grace@22`, a 45 s start meets a 42 s deadline, and both round up to 50 s.
  Adding a tick to every start would instead make hosts ready too late.
- Publishing the share of requests that are delayed, beside the delay.

## Do large fleets collapse as easily as the queue model says?

A prototype with queues failed 47% of a busy fleet's requests in a zone loss, where version 4 failed 0.9%. The `mesh` fleet imitates that structure: each request reaches a hub at 86% CPU four times.
These are the entry service's error rates in percent, for the five minutes after a zone loss, from one real run each:

| The hub's queue | Real | Version 5 |
|---|---|---|
| 8 requests | 61, 17, 44, 15, 3; bursts of up to 21 until the end | 42, 0, 1, 0, 0 |
| 102 requests | 36, 55, 50, 16, 20; never recovers | 39, 0, 39, 27, 2; recovers after 20 minutes |

So a loss of tens of points is real at this size, and the model understates it. The mesh loses a fifth to a third of each service, and the generated `busy` fleet a sixth. There, version 5 fails 11 to 14% of
all requests during the loss, and recovers. No real fleet of that size was run.

## The retest

Fitted to the final set, the model at ad1fec2 agreed there in 91%. On new doses of the same sweeps (`--seed 2`, without repeats of earlier experiments) it agreed in 97 of 114, or 85%,
against 82% before the fit. That difference is within the sampling error. Three of 21 machines were distorted, and their runs have not been repeated; `testbed run retest` executes them.
