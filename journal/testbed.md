# A running system as the judge of the model

## Problem

The accuracy benchmark compared the model with labels that the model's own assumptions produced. A temporary testbed had found agreement in only 72 to 77% of experiments near
tipping points. The measurement had to become permanent, and independent of the model. docs/internals/testbed.md has the method and the results.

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

The model's authors and the testbed's agreed on the meaning of each key beforehand, such as that probes wait in the queue. The attribution of the misses in docs/internals/testbed.md comes from
six traces and from the sweeps' definitions, not from ablations.

On that set, version 5 had 21 false passes and 5 false blocks, passed 10 of 38 costly changes, predicted 28 of 68 runs that never recover, and had an error of 8.8 points.
Version 4 agreed in 92. `testbed score final --predictions FILE` prints both.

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

## The second held-out set

Seven new fleets and 46 sweeps of the same kinds as `pilot` were committed before the model changed. Only the pilot's verdicts were used, by `plan --near`.
The model, the scoring by the median seed, and the predictions were all committed before the 396 real runs, of which none was distorted.

| Predictor | Agree, of 152 | False passes | Severe passes, of 42 | Never recover, of 47 | Error |
|---|---|---|---|---|---|
| The model at 9239e2a, first seed, late replies fail twice | 135 | 9 | 11 | 24 | 6.97 |
| The frozen model, scored in that way | 139 | 5 | 9 | 36 | 6.84 |
| The same verdicts, with the median seed and the testbed's counting | | | | 36 | 3.54 |
| The request-level simulation of model-mechanisms.md, majority and median of 9 runs | 139 | 5 | 8 | 34 | 2.40 |
| One run of it | 137 | 5 | 8 | 36 | 2.60 |

The first and the last two rows were computed after the real runs. The gain of four verdicts is within the sampling error; that in recovery is the clear one.
On the development sets the frozen model had about 94% and 2.7 points, so fitting again promised more than it kept.

- Seven of the nine severe passes are also the simulation's. In five of the nine, the two real runs have different verdicts. Three of those are `deep-queue/short-queue`, which also pass all 50 scenarios.
- Two doses of `aggregator/cpu-both` cause 0.8 points of the error. Real requests end at the first failed sequential call, which spares the next callee. `calls.csv` has no order of calls.
- The model was not changed after these runs, so the set is still held out. A change that uses its misses needs a new set.

## Why model version 7 agrees less often

Version 6 agrees in 544 of 596 verdicts and version 7 in 539. I rehearsed all experiments with both; 21 verdicts differ.

| Cause | Gained | Lost |
|---|---|---|
| Version 6 stopped at a first pair without a difference, or dismissed the harm as chance. Version 7 finds a collapse in a quarter to a half of 32 pairs. | 4, which cost 14 to 19 points | 9 |
| A mean of 0.7 to 1.4 margins failed after 12 pairs, and now passes, mostly with an approval | 4 | 4 |

So the first row is the whole loss. Its pairs collapse at a higher load than the recorded one, which no real run had. To tell whether twin is wrong there, the nine ran once more with 8% more load (`higher-load`; 13 runs, none distorted).
Five failed, four of them at a cost of 8 to 19 points. The other four did not, so the model's tipping point is too early for those, or one run missed a collapse that depends on chance.

| Option | Result |
|---|---|
| An approval if the first pair shows no difference | It restores the count, because the score takes an approval as a pass. It also passes real collapses that the first pair lacks. |
| Score an approval that the test requires as a block | 531 |
| Keep the rule | Chosen. The count stays five below that of version 6. |

At 4005ffa1 and after the last change of the cones, the four sets agree in 140, 131, 102 and 165 verdicts, so in 538, with 35 false blocks and 23 false passes. I did not trace the verdict that was lost since the count of 539.
No further attempt was made. The rule's options above raise the count only by passing collapses. 16 of the false blocks shorten a timeout, so the model's tipping point for timeouts is the next thing to examine.
A model that is fitted to those needs a new held-out set, which takes about 600 real runs of eight minutes on idle machines.
