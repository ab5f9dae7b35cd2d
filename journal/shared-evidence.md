# A cheaper verdict rule

This replaced the test of [one sequential test](sequential-test.md). [A rule on one page](one-page-rule.md) has since replaced it.

## Problem

That test passed 1.6% of harmful changes and blocked 3.8% of common-sense ones. It also decided the cost of a burst: on the reference `busy` fleet, a fleet-wide
change of at most 2% in CPU cost took 147 to 776 pairs, in up to six rounds.

I printed what differs in such pairs. Most of it is the autoscaler's rounding: a service has three hosts instead of four when the fault arrives. That noise is sparse
and heavy-tailed. Under a zone loss, tens of services are worse by up to 17 margins, and in the next replicate most of them score 0. The old test treated it like dense noise,
with a floor on the variance. Two more costs had nothing to do with the faults. One accident of replicate 0 was nominated again in 40 scenarios. And the threshold grew with the count of
nominations, so real harm to a thousand services was the hardest to confirm.

## Options

I recorded up to 24 replicates of 4,986 changes on fleets of 400 and 2,000 hosts (model-labelled; seeds from 1000), and up to 16 of seven fleet-wide changes on a reference `busy`
fleet, and replayed variants offline. Simulated annealing over 13 parameters and seven schedules showed which terms matter. I then rounded them by hand. The recording skips
scenarios without any effect in four pairs, so it undercounts misses for all variants alike.

| Rule | Harmful passed, of 859 (severe) | Harmless blocked, of 2,608 | Common sense blocked, of 1,225 | Mean pairs of a fleet-wide change |
|---|---|---|---|---|
| The old test, with the new exemptions | 16 (6) | 1 | 22 | 359 |
| Points, deciding after 2, 4 and 12 pairs | 5 (1) | 1 | 25 | 108 |
| That, without clearing suspects on the shared pairs | 5 (1) | 1 | 25 | 164 |
| That, without the breadth in the lower bound | 4 (0) | 1 | 25 | 205, and two of three cheaper fleets are blocked |
| That, without suspects at 0.05 | 9 (3) | 1 | 25 | 108 |
| That, with improvements weighted 1 instead of 3 | 5 (1) | 1 | 30 | 108 |
| That, with suspects from 0.5 instead of 0.75 | 5 (1) | 1 | 25 | 120 |
| That, deciding after 3 and 12 | 5 (1) | 1 | 25 | 145 |
| That, deciding after 2, 4, 8 and 12 | 5 (1) | 1 | 26 | 98, in one more round |
| **Chosen:** one threshold for all services, and a higher lower bound | 6 (1) | 1 | 28 | 97 |

Scores clipped at 3 instead of their logarithms cost a sixth more pairs. Ending after 8 pairs missed 8 to 11. The chosen rule blocks more changes near the margin
(64 of 294 unclear ones, against 45), and with them six more common-sense ones. A borderline fleet-wide change fails fewer scenarios: 8 instead of 13 at 1.2% more CPU.

The first version dropped a service that collapses in most replicates, because one early pair had it the other way round. The rule of two thirds fixed that, and changed one other result.

**It did not extrapolate.** I had fitted the chaos term on fleets with up to about 150 scores in each direction, and piloted 400,000 hosts only on `busy`. On two `calm` fleets of that size, 9 of
12 common-sense fleet-wide changes were blocked. `calm` has enough spares for a surge to become a race, which thousands of services lose or win by chance. The unluckiest then has 12 to 24 points
after 12 pairs, against a bound of 18, and often all 12 after four. So chaos beyond 4 bits now counts three times. That is above all 23 such maxima that I recorded, and changes nothing in calmer pairs.

I did not build two ideas. Keying random durations by epoch instead of by tick would not touch the rounding. A different load jitter in each scenario's first pair
would give 50 looks at a tipping point, but no pair could then be shared.

The generated `fleet-wide.yaml` on a reference `busy` fleet took 200 pairs before and 81 after, in one run each.

## Blocks that looked wrong

| Block | Finding | Action |
|---|---|---|
| Up to 2% more CPU on all services or a hub of `busy` | Right. Its hubs run at 84 to 90% and cannot scale. At 0.7% more, one scores 1.1 to 5 in each of 16 replicates of a surge. Of 35 such changes on another fleet, 14 were blocked, of which the oracle calls 12 harmful and 2 unclear. | None |
| Any fleet-wide push on `busy`, in `no-fault` | Right. It is near the margin on one reference fleet, and the oracle finds 2.8 to 3.3 margins on another. The default stages restart 3 of 12 hosts of a hub at 93%, which fails 3% of its requests for five minutes, twice. | A note names smaller stages |
| 8% more CPU on a fleet of ten services, at some hours | The scenario. `surge-entry-points` doubled the ten widest callers, which was the whole fleet, for longer than `surge-fleet` adds a half. | `max_fraction` |
| Versions on Kubernetes settings, in `changed-false-health` | The check. The fault restarts every host, and a start that is a quarter longer moves the worst five minutes from 50% to 62%. `failed_requests` tolerates that quarter, and `error_spike` did not. | Its margin grows above 30% |
| A fleet-wide flag on `calm`, at any envelope | The model. One service had two rolling restarts during the last stage, which the simulated gate took for three independent failures. It reversed five of six pushes. | A rolling restart counts as a start |
| Versions on `busy` | Mostly right: 20% more CPU overloads services at 70% under a surge or a loss of hosts. | None |

## Common sense

Of 1,280 such changes (seeds 100 to 131), 58 were blocked. Three exemptions left 15, under the old test.

| Cause | Exemption |
|---|---|
| Added hosts restart callers that reload by restart | Brief errors during those reloads, as for an inert push |
| The rollback of a fixed startup time | The change's push does better than an inert one |
| Relief or a revert costs something under a fault | Certain harm outweighs less harm that needs a fault |

The common-sense set was not changed. The oracle has none of these exemptions, nor the wider margin, so what they let through counts as a miss. [A review](verdict-review.md) has since narrowed them.

What remains is real in the model. Added hosts take the last spares. A cheaper service scales in, and then suffers more from a lost rack. A relieved caller sends a saturated callee 4% more, and its
goodput falls by 7%. A timeout of 2 ms on soft calls fails no request that the checks can see, and protects callers from a slow callee. I rejected passing every reduction of a cost unseen, and every return to
`fleet.yaml`: the second would pass the removal of a protection that was pushed an hour earlier.

## Small steps

I had written that no pure function of one snapshot can block every sum of small steps. But a snapshot has its pushes. One more pair, with the values of `fleet.yaml`, gives what they have cost
so far. It is added to a step that is worse, and subtracted from one that is better, so noise keeps its mean of zero. Opaque changes are left out, or one accepted trade-off would block every later version.

## Measurements

I measured twice on new seeds. The first time, from seed 10000, preceded the review's fixes and the steeper chaos term. It showed a fault of the oracle: six changes have an excess of exactly one margin, which
floating point made 1.0000000000000002, and five of them pass. I fixed that. Without the fix, 30 of 1,396 harmful changes pass.

Three corrections followed the second time. Improvements of other services no longer raise a lone suspect's lower bound; the review had hidden a failure that way, and the fix costs one pair in a hundred. A repair is not charged
with earlier steps, which unblocked two of that run's common-sense changes. And at 400,000 hosts 5 of 8 changes were still blocked, each for one of two bistable services whose shared control was lucky,
so the bound now also grows beyond 4,000 changed services. On a further fleet, 5 of 8 were blocked again, but the oracle calls four of those harmful, against none before. I then rehearsed all changes of both runs again, against their stored labels. [docs/internals/accuracy.md](../docs/internals/accuracy.md) has those counts; its later snapshots,
steps, loops and versions are from the original runs.

On the same 1,390 harmful changes, the old rule passes 27, and 9 severe ones. The new one passes 25 and 5. **The offline gain, from 16 misses to 6, was mostly fitted or hidden by the recording.** What held is the cost,
at equal accuracy. The two targets also conflict: the oracle calls three of the 25 harmful although they only lower the CPU cost.
