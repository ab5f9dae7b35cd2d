# Complete evidence for a stage

## The problem

A stage passed on samples that Prometheus repeated from before the push, and on partial results. The planner guessed when and why a missing host had left,
from counts in its checkpoint, and each guess had its own bug. Matching a host's series by port and rank took 200 lines and still understated errors.
In fleet-wide rollouts, a fifth of the values that doubled one service's CPU completed.

## Current samples

| Option | Result |
|---|---|
| `timestamp(QUERY)` | It gives a sample's time only for a bare selector, and the query's own time for anything derived. |
| The request parameter `lookback_delta` | It does not affect ranges, and not every store has it. |
| A second query for the age of each selector | Its series may lack the host's label, as under `label_replace` or a join. |
| **Rewrite the query:** shorten each range to the time since the apply, and filter each selector by `last_over_time` | It works for any expression, and a long window no longer dilutes errors with older samples. It reads each selector twice. |

The MetricsQL parser alone was the first choice, since the import has it. It refuses `histogram_count`, which native histograms need, and prints dotted names
in a form that is not PromQL. So Prometheus's parser comes first. Both paths are tested on real stores.

A sample from after the apply is not enough: a source that stalls a second later would cover the whole bake. So the last reading needs one from the second half.
With a slow scrape that sample may not exist yet, so the stage waits up to 2 minutes instead of repeating. An agent applies the same rule to its health check.

A store whose clock is ahead would return samples from before the apply, so queries follow the `Date` of its responses. One that is behind returns too few, which is safe.

Treating one host without samples as a missing service was rejected without a trial: among 3,000 services, some new host is always waiting for its first scrape.

## What real stores showed

A tester (a model) ran the first version with real agents, Prometheus 2.42 and VictoriaMetrics 1.79. The value failed half of the requests, and bakes took 8 s.

| Finding | Fix | Rejected |
|---|---|---|
| On VictoriaMetrics the value completed. It evaluates a recent query 30 s early, under the requested time. | Send `nocache=1` once a response has its header `X-Server-Hostname`. A proxy that drops the header leaves the 30 s. | Sending it to every store, since a strict one may refuse an unknown parameter. |
| It completed on recording rules whose inputs had stalled. Without a stall, 49 points of errors measured as 3. | Put the rules' expressions into the query, if they reproduce most hosts at the baseline. That costs as much as a query without rules. | Waiting for the rule's window after the apply, which triples a default stage and delays the reversal. |
| The first steps of a subquery, and MetricsQL's `rate(x)`, used samples from before the apply. A shortened subquery could have no step. | Divide the time since the apply between the subquery and its expression. | |
| A stopped store started a second stage and then reversed a harmless value. | Wait 15 minutes if no host of a service has samples. | Waiting without a limit, which leaves a value on hosts that nothing checks. |
| With `desired_hosts`, the eviction of all four hosts of the first stage, of eight, completed. | Count such evictions like vanished hosts. Harmless reversals stayed at 16 of 3,000 rollouts to one service, and 2 of 400 to 4,000 hosts (seeds from 8000000). | |

## Host lifecycles

The ledger stores a record for each host of a service, and its command has no rule except that a newer observation wins. The leader derives the records from the presence, uses them at once,
and commits them within about 200 ms. A follower has the presence too, so it supplies the notices of that last interval. `health.Turnover` counts the losses from the records alone.

The times are wall-clock milliseconds, raised above every stored one, and each stage stores the clock at its start. Stage indexes were rejected, because the records serve all rollouts.
Keeping the facts in each checkpoint would have written them every 5 s for each rollout.

With the same rules on the new facts, 3,000 harmless rollouts to one service had 23 reversals, as before. Then two rules changed:

| Rule | Harmless reversed without shutdown notices: of 3,000 to one service; of 300 to 4,000 hosts |
|---|---|
| Before | 26; 21 |
| Shutdowns of comparison hosts do not explain vanished hosts, nor does one vanished comparison host | 27; 23 |
| **The same, but that one host is ignored only against reimages** | 26; 21 |

The second row looked free with notices (23; 3, as before). It fails where a scale-down kills its agents, which `-notices=false` simulates.

A reimage that keeps the agent's data directory, or an agent of an older release, shows no new disk ID. Only then do rebooted comparison hosts count as reimaged.

## The second sample

Three earlier attempts [traded missed harm for false reversals](bugs/stage-misses-harm-to-one-of-many-services.md). The wrong guess behind them was that two stages are independent samples.
In a small service they are not: a spike on the first host is its excess, and the spike's end lowers the comparison group, which makes it the second host's excess too.
A second mistake capped a service's first host at 6 bits because hosts of *other* services had passed.

The readings of 1,000 harmless and 400 harmful rollouts to 4,000 hosts (real traces, seeds from 100000) were recorded once, and each rule was evaluated on them, without the second bake:

| Rule | Threshold, in bits | Harmless reversed | Double CPU: not within two stages | Never |
|---|---|---|---|---|
| Before | 17.7 | 0 | 357 | 78 |
| Before | 15 | 9 | 168 | 53 |
| Cap only after the service's own healthy hosts | 17.7 | 8 | 182 | 63 |
| A decrease on other hosts is no evidence | 15 | 0 | 222 | 65 |
| **Both** | 15 | 0 | 66 | 20 |
| Both, and no earlier host in a suspect's comparison group | 15 | 0 | 64 | 15 |

The last row gains too little for another rule. The threshold is 11 bits plus half the logarithm of the number of services, so that two hosts still suffice among 3,000.

A service with one host has no second host. For failures, the second sample is then the same host after its reimage, or its recovery: the rollout does not complete before one of them.
For CPU there is none. A spike that lasts is as likely as that harm.

## Result

Wrong rollouts on the real traces, with seeds from 7000000:

| Rollouts | 5bbaea3b | Now | With `desired_hosts` |
|---|---|---|---|
| Harmless, 5,000 to one service | 38 | 38 | 35 |
| Harmless, 1,000 to 4,000 hosts | 3 | 3 | 2 |
| Double CPU in one service, of 200; completed | 183; 51 | 51; 17 | |
| Crash loop in one service, of 200; completed | 16; 9 | 14; 0 | |
| Late hang in one service, of 200; completed | 53; 47 | 54; 47 | |

At 40,000 hosts, 1 of 200 harmless fleet-wide rollouts was wrong. The old rule was not run on those seeds; it had 18 of 1,000 on others, at 38cd0704.
The other counts of harmful values did not change. Where a crash loop completed, the rollout now mostly waits for an operator, which still counts as wrong.

The first run with `desired_hosts` reversed 8 of the 1,000. Scaled-down hosts of earlier stages left the comparison group, while those of the stage still counted as lost.
They no longer do. That fix was made on these seeds, so the last column is not a test on new data.

## Late hangs in one of many services

Hosts were assumed to vanish at a rate of 10% per stage, which stood for scale-downs. With shutdown notices, the other services of a fleet-wide rollout show the real rate of abrupt losses.
A loss now also counts if it would reverse a rollout to that service alone, and is significant among all services at four times the others' rate. No other variant was tried.

| Rollouts to 4,000 hosts, with seeds from 7000000 | Before | After |
|---|---|---|
| Late hang in one service, of 200; completed | 54; 47 | 21; 21 |
| Harmless, of 1,000 | 3 | 3 |
| Harmless without shutdown notices, of 300 | 23 | 24 |

On seeds from 100000, the wrong late hangs fell from 49 to 17 of 200. The remaining ones were not analyzed.

## Replaced tests

| Test | Replacement |
|---|---|
| `TestDoubledCPUOfOneServiceAmongThousandsIsReversed` demanded a reversal on the first host, which no rule can give | `TestSecondSampleDecidesOnTheCPUOfOneServiceAmongThousands` demands it on the second. |
| The case "no signals" of `TestStageWithoutEvidenceIsRepeatedOnceAtItsSize` | `TestStageWaitsFifteenMinutesForItsStore` demands the same two canaries and reversal, after the timeouts. |
| The four tests of series by port and rank | `TestHostHasOneRateOfAllItsRequests` |
| `TestServiceWithoutSeriesGivesNoEvidence` | `TestServiceWithoutSeriesNeedsAnExemptionOrAnApproval` |
| `TestEvictionsInAllStagesReverseTheLastOne` and `TestScaleDownOfTheLastStageReversesNothing` | The same, with desired sizes. Without those, each has inputs whose right answer is the opposite one. |
