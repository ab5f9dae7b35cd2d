# Reusing control runs

## Problem

Half of a rehearsal's runs are controls that do not depend on the change, and most of a candidate run repeats its control. The
target for a single-service change is 25 core-seconds.

## Each step by itself

Core-seconds for 50 scenarios on the reference fleet, as the range of three alternating runs at afba131, on three cores of a shared machine:
`go test ./internal/rehearsal -run XXX -bench Reuse -benchtime 1x`.

| Reuse | `safe` | `hub-cheaper` | `fleet-wide` | Cache after `safe` |
|---|---|---|---|---|
| None | 25.3 to 27.6 | 25.1 to 26.3 | 31.6 to 34.3 | |
| Stored control results | 11.5 to 12.9 | 11.2 to 12.9 | 18.3 to 18.8 | 15 MiB |
| Differential candidates as well | 1.2 to 1.7 | 3.9 to 4.3 | 18.1 to 18.8 | 187 MiB |

With an empty cache, `safe` takes 13.4 to 16.5 with differential execution, and 24.0 to 24.8 without. The first change to another
service also needs the ten relative controls: 4.8 to 5.8 for `hub-cheaper`.

## Choices

- I planned to cache decoded control metrics. That is unnecessary: unaffected services share their record bytes with the control,
  so only the others are decoded. In a profile, 90% of the time was in runs and 1.3% in building verdicts.
- A fleet-wide candidate is a full run, because it wakes every logical process and can then be partitioned.
- A control whose fault reaches every service does not start from the `no-fault` log. A worker with one such scenario would pay for a log that saves nothing.
- A derived log shares memory with its base and is charged only its own part. Using it also marks the base as used, so the base is evicted last and the limit holds.
- Placebo and inert runs are cached as their measurements only.
