# A full run beside the differential one

## Problem

On 496 one-core workers at the large size, 40 narrow changes waited 14.6 s in the median and 23 s at the p90, while 88% of the cores idled. Sixteen ended with one full candidate, which began only after its differential run
had spread, or had cost a quarter of its control.

| Scenario | Its control, in core-seconds | Full candidates of 40 changes | Their cost |
|---|---|---|---|
| `slow-provisioning-surge` | 15.8 | 12 | 14.5 |
| `aged-hosts` | 13.9 | 3 | 12.3 |
| `surge-fleet` | 13.4 | 8 | 12.4 |
| `bad-value-1` | 9.9 | 5 | 9.8 |
| The next 20 | 3.5 to 6.8; the mean of all is 4.9 | 2 | 7.9 |

## Options

| Option | Result |
|---|---|
| A full run beside every differential one | Not built. Each fetches a result of 20 to 85 MB from a holder, and a cheap scenario that spreads ends before a costly one would. |
| Choose the scenarios by how often they have spread | Not built. Harmful changes spread in all, and a new leader has no history. |
| **Chosen:** those whose control costs 1.75 times the mean | It selects the first four rows. It keeps the conditions of any second attempt: a control of 4 core-seconds, a small worker, and half of the cores idle. |

In the scheduler's simulation, with a control of 16 s and a candidate that spreads after 3.5 s, the change waits under 16.5 s instead of over 19.5. In the cluster's logs the full runs began 3 to 7 s late.
A candidate that does not spread costs an idle core for its own duration, and one transfer of a result. Its full run gets no group. The change was not timed on real workers.

## What stands in the way

The full run itself takes 10 to 15 s on one core, so a p95 of 10 s needs a faster run.
