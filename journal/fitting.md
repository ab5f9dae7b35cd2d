# Fitting the envelope and the stages

## Problem

Every opaque change was rehearsed as 20% more CPU and 25% more startup time. Of 18 versions on a `busy` fleet of 2,000 hosts, 6 failed and 4 more needed an approval for harm that only
that assumption caused. None of the six had a `suggested_envelope`, because the search stopped at what the stages can measure. The default stages failed an inert fleet-wide push on 1 of 6 `busy` fleets of 4,000 hosts.

## Options

Only the last was built. The others were rejected for the reasons given, without a measurement.

| Option | Why not, or its result |
|---|---|
| A formula on the recording, such as the peak utilization | It costs nothing, but cannot promise a pass: the failures came from over ten scenarios, and depend on the autoscaler, the zones and the callers. The leader also has no telemetry. |
| Each verdict passes with its own widest envelope, and the rehearsal takes the narrowest | One round, but the verdicts would be for different changes, and harm is not monotonic in the envelope. |
| A limit on the stage size of each service | The service that needs the most stages sets the duration either way, because a stage takes the same share of each. It would need new data in the simulated pusher, the controller contract and the live planner. |
| Rounds of ordinary verdicts on ever narrower changes | Chosen. A change that passes costs nothing more. The result is an ordinary change, so the gate and the live stages needed no new rule. |

`fitting.Fit` is written as a blocking search. The leader interrupts it at the first missing verdict and repeats it later, so saved verdicts are its only state, and a new leader needs no checkpoint.
[Idle cores](parallel-fitting.md) start its probable later rounds.

## Cost

One worker with four cores, on a loaded machine; a `busy` fleet of 2,000 hosts; one run each. A further version reuses every pair of the first, in all rounds.

| Fitted `cpu_cost` | First version: wait, core-seconds | Next version |
|---|---|---|
| 1.2, no fit needed | 1.0 s, 4.2 | 0.08 s, 0.05 |
| 1.13 | 0.9 s, 3.1 | 0.14 s, 0.12 |
| 1.07 | 3.0 s, 11.6 | 0.14 s, 0.15 |
| 1.02 | 1.4 s, 3.9 | 0.17 s, 0.11 |

An inert push to a `busy` fleet of the reference size took 133 and 145 core-seconds on two fleets that bear the default stages, and 294 on one that got stages of 10%.
A flag for all services of a `calm` fleet of 2,000 hosts took 41, and got 1.02 without an approval.

## The measurable minimum

I expected a narrow envelope to be enforced less often. It is not. With `test/stagesim` on Google's traces, one service, and its CPU factor and envelope as variables, 500 rollouts each:

| Hosts | 1 | 2 | 3 | 4 | 6 | 8 | 12 | 16 | 24 | 48 |
|---|---|---|---|---|---|---|---|---|---|---|
| Reversed at 1.1 times the envelope, for each of 1.2, 1.1, 1.07 and 1.04, in % | 56 | 68 | 80 | 89 | 98 | 98 | 99 | 100 | 100 | 100 |
| Harmless and reversed at 1.2 | 1.6 | 0.6 | 0.6 | 0.8 | 1.2 | 1.2 | 0.8 | 0.6 | 0.8 | 0.4 |
| At 1.07 | 4.4 | 2.6 | 3.2 | 4.8 | 5.6 | 4.6 | 2.4 | 3.0 | 1.8 | 1.6 |
| At 1.07 for the startup time too | 5.8 | 3.0 | 4.4 | 6.8 | 7.8 | 6.4 | 4.0 | 5.4 | 3.0 | 3.2 |
| At 1.04 | 5.4 | 5.0 | 5.6 | 8.2 | 12.6 | 9.4 | 7.0 | 7.8 | 4.4 | 3.4 |

So the minimum became at most 1.07 from four hosts on; it was 1.18 for up to seven. Below four hosts the stages miss too many excesses, and below 1.07 they reverse a tenth of the harmless versions.
On 40 versions of a `busy` fleet, 5 of the 14 approvals had an envelope of at least 1.07 on at least four hosts.

## The miss at 1.07

No version failed any more, but 33 of 100 on `busy` needed an approval; the target was 10. Of those, 26 bear at most 4% more CPU, and the other 7 have three hosts.
They are saturated under some fault without the change, so any added CPU fails more requests.

The widest envelope that passes is near the limit. Of 50 versions fitted on one `busy` recording, 1 failed on the recording of 15 minutes later, and 4 had harm that needs an approval. Three of the five had the policy's envelope.

## Pooled evidence

All 33 approvals had that one reason. Ten services had three hosts and bore 1.04 to 1.13; 14 larger ones bore 1.04, and 9 bore less. At 1.07, 31 of them have at most 2.8 margins of harm, mostly in a surge or a restart loop.
An approval alters neither the envelope nor what the stages detect. So the question is how many harmless versions a narrow envelope reverses.

The traces' noise has a median of 3% and a 95th percentile of 19%, for windows from 10 minutes to an hour alike. So longer bakes gain nothing, and only the number of hosts and the estimator matter.
The old estimator added three bits for any excess, and forgot the stages within the envelope. These variants ran in a simplified simulation without autoscaling, 4,000 rollouts each:

| Estimator, on 8 hosts; in % | Harmless and reversed at 1.04; 1.02 | Reversed at 1.05; 1.1 times the envelope |
|---|---|---|
| Consecutive excesses | 4.3; 12.9 | 91; 99 |
| A signed sum, with a threshold that falls towards the last stage | 1.9; 7.3 | 89; 99 |
| That sum, never below 0 | 6.6; 14.5 | 93; 100 |
| That sum, never below -6 bits, so that two later hosts outweigh it: chosen | 2.0; 7.3 | 89; 99 |

The median of the comparison group instead of its mean removed a further fifth of the false reversals in a first version of that simulation. It needs more than sums, and was not built.
In `test/stagesim`, 500 rollouts each from seed 0, with judgments every 30 s before and every 150 s after:

| Hosts; in % | 3 | 4 | 6 | 8 | 12 | 24 |
|---|---|---|---|---|---|---|
| Harmless and reversed at 1.04, before | 7.8 | 10.2 | 9.8 | 10.8 | 7.6 | 5.2 |
| After | 6.6 | 7.6 | 7.6 | 6.8 | 4.2 | 1.8 |
| At 1.02, before | 9.8 | 13.4 | 17.8 | 17.6 | 15.6 | 14.2 |
| After | 8.8 | 11.0 | 13.4 | 11.6 | 10.4 | 7.4 |
| Reversed at 1.05 times the envelope, before | 56 | 67 | 84 | 88 | 92 | 98 |
| After | 56 | 64 | 81 | 83 | 89 | 95 |
| At 1.1 times, before | 83 | 89 | 99 | 99 | 99 | 100 |
| After | 83 | 90 | 97 | 98 | 99 | 100 |

The gain is smaller than the simplified simulation promised, and partly a trade. The minimum is now the step with at most 8% of false reversals in this table, where the limit had been about 6%: 1.04 from 3 hosts, and 1.02 from 24.
Three hosts detect fewer excesses, but no fewer than at 1.18, which never needed an approval. A service among several keeps the old estimator and the old minimum.
On a new `busy` fleet, 5 of 100 versions then needed an approval. Another 14 got 1.04.

## A cheaper search

Harm is nearly proportional to the CPU allowance: 2.5, 1.4, 1.1 and 0.7 margins at 1.2, 1.1, 1.07 and 1.04 for a typical service. And CPU alone was the cause for all but two of the 33.
So the search first removes only the CPU, and then tests the predicted step and its neighbor. On 16 versions of the fleet of seed 620001, of which 9 are narrowed, the envelopes stayed the same:

| Search | Rounds of probes | Their pairs | Their core-seconds; one run, on a loaded machine |
|---|---|---|---|
| Bisection of both factors | 55 | 1,776 | 19.1 |
| Predicted | 40 | 1,432 | 16.0 |

Trading startup time for CPU adds a round where the CPU is below 1.04, and avoided an approval for 2 of 140 versions on new `busy` fleets.
The probes are a seventh of those versions' cost, so the total did not measurably fall. The rest is the one or two rounds of all scenarios.

## Pods that start in 20 s

The model restarted every boot that outlasted the earliest time of the kubelet's third probe. The kubelet's timer starts with the pod and not with the container, so that probe is 20 to 30 s after the start. The model now draws it.
No real kubelet was run. For 8 pods with the default probes:

| Start, in seconds | 18 | 20 | 24 | 26 | 27 to 35 |
|---|---|---|---|---|---|
| Fitted `startup_time` before | 1.05, approval | 1, approval | Fails `crash_containment` | | |
| After | 1.162 | 1.162 | 1.087 | 1.05 | An approval |

The failure had another cause: repair restarted the crashing boot before it could crash, so the simulated stage had no evidence and took a second host. A live stage fails a start of twice the rehearsed time.
I first counted a boot that repair restarts twice as failed. That also stopped the inert push of a marginal service, which hid a change that stalls its own rollout (TestAPushThatNeedsItsControllerKeysAtOnceIsUnverified).
The crash test's boot now passes the probes until it crashes.

## Narrowing at a stage

bugs/fitted-envelope-fails-a-stage.md has the problem, and the attempts to foresee it in the fit. Only the gate knows a stage's hosts and its recording, so it now continues the search there.

| Question | Decision | Rejected |
|---|---|---|
| Who narrows | The step's rehearsal returns the new details with its evidence, and one decision stores both with the stage. | A new rollout that supersedes the old one: it needs no new record, but ends the ID that a pipeline waits for, and repeats the stages. |
| The search | That of the fit, on the three worst pairs of a mix and a scenario | One step at a time in all scenarios: `ads-queue` of seed 46002 needs four steps, and a failure of the change's own would take seven. |
| The earlier stages | Their mean must be within the new factor, and their credit is dropped. | Leaving it to the next stage, which would give more hosts a cost that is known to exceed its verdicts. |
| The approval | The narrower change also runs on the snapshot of the start, and may have no new risk there, as for an incident's bakes. | An approval of the running rollout, which would be a second kind of approval. |
| The live limits | Each stage computes its own. | The cache by rollout, which would have enforced the wider envelope. |

`scripts/bench-versions`, one run each, on three new `busy` fleets of 400 hosts with 30 versions:

| Seed | 46001 | 46002 | 46003 |
|---|---|---|---|
| Stalled before (bcd62fb1) | 3 | 5 | 6 |
| After (49fd238a): narrowed and completed; stopped for an approval | 0; 2 | 5; 0 | 5; 1 |

So 14 of 88 started versions stalled, and now 3 stop, each with the envelope that would pass. The last of the 14 passed its stages without narrowing in the second run; I did not examine why.
The emulation had promised none, with at least 1.07 left: it took hosts by name, and live stages choose others.
A first search ignored the snapshot of the start. It chose 1.04 for `email-gateway` of seed 46001, which exceeds a margin on all hosts although 1.07 does not. The search now includes that snapshot; this service then gets 1.02, and still needs an approval.

The reference's columns for 40,000 hosts, and seeds 840000 and 840001, are from before this change, which alters no rehearsal. Both tests of the testbed pass with it.
Approvals on `busy` at 400 hosts are twice the target. All but one of the 19 are for services that bear at most 2% more CPU, so only a sharper live measurement or a wider margin would remove them.
A flag for all services of a `calm` fleet completed on real processes. An inert key for all of a `busy` one fails with the stated bakes of a second, so its push was not measured.

The test of an unmeasurable envelope first depended on the time of day: about one recording's end in thirty lets 1.15 pass. Its recordings now have a fixed end.

The report of a failed stage said that the change fails even without an effect. That is true only of a fit, and the report now checks the envelope.

`twin outcomes` keeps the exit code 0 at harm. Code 1 is a failed verdict or a refusal, the other commands that only report give 0, and the list would give 1 until 1,000 further rollouts had completed.

## Changed tests

| Test | Change |
|---|---|
| TestAnEnvelopeThatIsTooNarrowToMeasureNeedsAnApproval | Its service is at 90% CPU instead of 85%, where it bears the now measurable 1.04. |
| TestAFittedVersionPassesOnTheHostsOfEachStage | It expected the failure of one mix in one process, which remains. It now pushes through a cluster, with a service that fails on the hosts that live stages choose. |
| TestCrashContainmentDoesNotAssumeTheEnvelope | Boots take 17 s instead of 12 s, so that the envelope still exceeds the later deadline. |

## Wrong guesses

- **Smaller stages only remove the harm of restarts.** They also delay the value. A lower `autoscaler.min_hosts` that fails only when metrics vanish during the push then passed, because the fault met few updated hosts.
  Stages are now narrowed only if the same faults do no harm with the change deployed.
- **A running rehearsal may hide provisional failures.** The fault harness saw a read that lacked a verdict which an earlier read had. They are now listed, and marked.
- **Steps of 1.125 and 1.075 are measurable on 8 and 24 hosts.** The minimum is rounded up to hundredths, so the first was not.

## Approvals

Of 521 harmless and common-sense changes on eight fleets from seed 610000, 64 needed an approval.

| Reason | Before | After | Decision |
|---|---|---|---|
| An autoscaler key of a service without one | 21 | 0 | Removed where a person states that there is none. An import can overlook one. |
| The test itself | 16 | 15 | |
| No memory telemetry | 13 | 5 | Removed for more free memory, unless an autoscaler reads it |
| A weaker `pusher.*` protection | 5 | 5 | It hides a risk. |
| `replicas` of an autoscaled service | 3 | 3 | It can resize the real service. |

34 remain. Those are the seeds on which I counted the reasons, so new ones may give more.

Of 320 common-sense changes on 16 fleets from seed 830000, 27 needed an approval, all for harm that the test measured:

| Reason | Changes | Decision |
|---|---|---|
| A fix restores traffic or takes spares, and another service then fails more under a fault | 15 | It hides a risk. A comparison with the baseline would miss a callee that has since scaled in. |
| Added hosts do the same | 5 | It hides a risk. |
| The rollback of a fix brings back the harm that the fix ends | 5 | Removed, if the deployed fix is within the margin under the same faults |
| 32 pairs cannot tell the harm from chance | 2 | |
