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

So the minimum is now at most 1.07 from four hosts on; it was 1.18 for up to seven. Below four hosts the stages miss too many excesses, and below 1.07 they reverse a tenth of the harmless versions.
On 40 versions of a `busy` fleet, 5 of the 14 approvals had an envelope of at least 1.07 on at least four hosts.

## The miss

No version fails any more, but 33 of 100 on `busy` need an approval; the target was 10. Of those, 26 bear at most 4% more CPU, and the other 7 have three hosts.
They are saturated under some fault without the change, so any added CPU fails more requests. Meeting the target would take wider margins or an envelope that the stages cannot enforce.

The widest envelope that passes is near the limit. Of 50 versions fitted on one `busy` recording, 1 failed on the recording of 15 minutes later, and 4 had harm that needs an approval. Three of the five had the policy's envelope.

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
