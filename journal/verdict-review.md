# A review of the cheaper verdict rule

## Problem

[The cheaper rule](shared-evidence.md) added four exemptions, and exemptions had passed real outages before. The accuracy benchmark gives every target of a change
the same edit, so it cannot see one edit hide another. I wrote small fleets, and added two services to a generated `busy` one. I rehearsed changes with `--local` at 73d7088
and at 9239e2a, and read the outages from `twin replay --series`. A fleet directory has no pushes, so the cases with earlier pushes ran through the Go API, under the new rule only.
The labels are model-labelled. These are constructed cases, and not error rates.

## Fixed

| Change | Harm | Old rule | New rule | Now |
|---|---|---|---|---|
| All hosts of `db` restart at once, and an unconnected service gets a repair | `db` and its caller are down for 4.2 minutes without any fault | Fails | Passes | Fails |
| 30% more calls, and an unconnected overloaded service gets hosts | In a surge, the callee fails over 10% of its requests for 37 minutes, instead of none | Fails | Passes | Fails |
| Twice the warm-up cost, and a callee of 12 hosts gets a minimum of 4 instead of 3 | The first edit alone fails 19 scenarios | Fails | Passes | Fails |
| Repair is turned off again, and an overload is reverted | The first edit alone fails 2 scenarios | | Passes | Fails |
| 5% more CPU, after a push that lowered the autoscaler's target | None; that push requested the hosts | | Fails 42 scenarios | Passes |

The first four have one cause: the benefit of one edit excused the harm of another. Requiring a benefit of every changed service would not do, because the fourth also occurs on
one service. So a benefit now counts only for one key of one service, and membership reloads only in a change that does nothing but raise size limits. A fix of several keys
or services therefore has none of these exemptions. A repair also no longer excuses stages above 25%. `bundle_test.go` has a test for each.

## Listed as unverified

These pass all 50 scenarios, and did so as `modelled`. They now need an approval. I did not change the scenarios, because the rule's error rates were being measured on them.

| Change | Harm | Cause |
|---|---|---|
| `autoscaler.enabled: false` on `all`, where only `db` can scale; the old rule passes it too | On `db` alone it fails: over 10% errors for 44 minutes of the ramp | The ramp samples five services, and divides the spares among them even if they cannot grow |
| `platform.max_repairing: 0` | Three permanent losses of hosts fail 25% of a service's requests | Lost hosts return within an hour in every built-in scenario |
| `autoscaler.period: 1h` | A steeper ramp fails 3.7% of the requests | The built-in ramp does not show it |

So adding unaffected services can still turn the first from a failure into an unverified pass. A ramp that ignores services without room to grow would close that case, but not that of six
services which all can.

## Open

| Finding | Figures | Why it stays |
|---|---|---|
| Harmless edits of other services can hide harm near the margin | 10 replicas instead of 12 (0.05% to 0.5% errors in a surge), or 20% more CPU, fail alone after 12 pairs. With 3% less CPU on five or more other services, they pass. The old rule blocks both even with 80. At 22% both rules always block. | The breadth and chaos terms are what makes fleet-wide changes cheap. Counting them per edit would remove them from a change with one edit per service. |
| After an accepted fleet-wide push, `earlier_steps` blocks harmless fleet-wide changes | 8 of 68 draws (five distinct changes), on `busy` and `incident`; all 8 pass without that rule. None of 249 other draws: one service, or after a push that passes. Eight shapes, 400 hosts, seeds from 9100. | Ignoring a step below 1% of the earlier harm leaves 3. Below 1/32 it leaves 1, but passes the last of 25 harmful steps. Either lets steps add up after an `accept`. Exporting the config resets the baseline. |
| One more replica takes a one-host caller down | For its whole startup time of 3 minutes; the old rule blocks it | It is the stated exemption, and any push to that caller does the same |
| The narrower `surge-entry-points` omits some entry points | On seven services, 9 replicas instead of 12 behind the fourth entry point now pass. Twice its demand fails 1% of the requests. | `surge-fleet` and `surge-spike` still cover it, and 45% more CPU fails |
| Earlier pushes count only for the changed services | From the code: steps by different callers of one callee do not add up | Not attempted |

## Without a finding

- `all` and the list of all services failed the same scenarios, for four changes. Adding targets to an inert push never turned a failure of `no-fault` into a pass, on 12 fleets.
- The wider margins in an outage: eight longer startup times had the same results under both rules.
- The shared test without faults: both rules blocked all 18 changes near a tipping point.
- Of 30 weakened protections, 14 fail and 6 were already unverified. Two of the other 10 are above. Four more showed no harm under a permanent loss or a steeper ramp either:
  no drain time, no backoff, reimaging at once, and no repair limit. I did not examine the last four.
- With its `suggested_accept`, each of seven failed changes passed, also those that fail without faults.
- The scenarios for a load ramp, a callers' outage, slow starts, hangs, aged hosts and a later bad push exist, and there are still 50.
- The oracle, the common-sense templates, the random changes, the shapes and the ablation are byte for byte those of 9239e2a. Four things do change what the figures mean.
  "Pairs per verdict" omits the shared pairs. `--stage-percent` can replace the default stages. For a blocked common-sense change, the oracle examines only the blocking scenario.
  And a verdict reports loops under a stricter condition, but lists a reload chain of the first violating service even if the control has as many.
