# Outcomes

## The problem

A rollout stayed `complete` with no unhealthy host whatever happened an hour later, and nobody could tell how good twin's predictions were on a fleet.

## What to compare

| Option | Result |
|---|---|
| The rehearsal's candidate run with the later recording | Rejected without a measurement: it has the earlier demand, so the daily cycle is its error. |
| A replay of the later recording | Rejected: the model takes its demand from the recorded CPU, so it follows any regression. |
| A run on the later request rates with the earlier cost | It needs a synthetic recording, and workers for each pair of a rollout and a recording. Not built. |
| The steady state of the rehearsed config at the recorded request rate (chosen) | It needs no worker. On generated fleets its error is 0.7 points as generated, and 3.6 with idle CPU and noise. |

The prediction is proportional, as the model is, but the limit for harm is not. It assumes only that CPU is concave in the request rate: flat below the nearest points of the baseline, and proportional above.
So a service with background work is not blamed at night, and a regression during a trough is found only at the next peak. Saturated intervals are no baseline, or the fix of an overload would be harm.

## Wrong guesses

- The first rule excused errors whenever the request rate was 10% above the baseline's peak. On the testbed it found the late CPU regression and ignored the surge, but missed 5% of errors:
  the callers' retries had raised the rate to 1.10. Failed requests now count as demand only on a busy service. Generated fleets, which have no retries, could not have shown that.
- A generated recording has one request rate for six hours. Comparing five-minute CPU with it would blame the daily cycle, so a point of the metrics is compared only as a whole.
- With errors planted in all services at once, only 74% were found, because each one's callees excused it. That workload has no propagation, so the test now drops its calls. Errors that a caller and its callee get together name only the callee.

## State

The outcome is one record per rollout, and its first harm is an event of the same decision. Baselines are rebuilt from the start's snapshot, which pruning keeps.
An outcome is written again only if it has news, or covers a tenth more time. The large size was not measured: the leader then opens two whole recordings for each new one.
