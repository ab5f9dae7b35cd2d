# Causal chains

## Problem

A verdict must name the loop that the change created. Exact cause identifiers in state or messages would differ between the
control and the candidate forever, so no service could rejoin its control. I did not build that option.

## Choice

Each action's record has a local reason, such as `unready_hosts`. After commit, an action is linked to the latest action of each kind
that can produce that reason and that affected the service in the last ten minutes. A reload record names the push that caused it,
which links services. I kept one cause per kind, not one per action, because the latest cause of a restart in a crash loop is always the previous restart.
The links are an inference, so they never decide a verdict, and `twin explain` tests them by ablation.

## What went wrong

- The first version listed `restart`, `reimage` and `replace` variants of one chain as three findings. A verdict now has one chain per sequence of controllers.
- On the first generated fleets, `slow-start` gave the right chain with `cyclic: false`. That was correct: the callers survived their reloads.
  The generator's first fix closed the loop but made it oscillate without any change, in 28 and 44 of 50 controls on two fleets. I tried
  nine settings. With a 20 s start, a warm-up cost of 1.2 and a target of 0.6, one control oscillates, and the cycle appears in 50 of 50 and 33 of 33 failing scenarios.

## Second design: following hosts

Ablation did not support 18% of 137 loops from the ten-minute window, and retry loops had no chain at all. I considered a side table of writers
during a replay. But a verdict's `interactions` would then need a second execution of both runs. Instead each record names its host slots, which costs one
bit mask, and package `causes` follows every host through the records. Nothing enters the state, so differential runs still rejoin.

I test a loop by freezing each of its controllers: its other actions must fall by a tenth. That is stricter than the test behind the 18%. On failures of development fleets:

| Step | Loops that survive | Failures that need two controllers and have such a chain |
|---|---|---|
| Writers per host | 45 of 78 | 30 of 81 |
| Unready hosts are a reason only if the service would otherwise be within its limit | 29 of 54 | 20 of 57 |
| A restart for a callee's push ends a chain, and a violating service lists any added chain | 35 of 60 | 32 of 38 |
| A loop must be a third of its kinds of action (dropped) | 31 of 47 | 32 of 38 |
| A loop must go round twice, or occur 25 times | 25 of 27 | 32 of 38 |

The rows after the first rerun the small fleets' failures under newer scenarios. The first two overcount joint failures, because my measurement ignored the absolute limits.
I expected true reasons to fix the loops, and they did not. The unsupported links were real: a push did cause a scale-up, which caused a push. But with a gain
far below 1, that is a side effect of an overload and not a loop. The share of actions did not separate the two, and hid the loop of `slow-start`.

On new seeds, 27 of 33 loops survived and 50 of 62 joint failures had their chain, so the last row was partly fitted. Confirming each loop by ablation inside the
verdict would close the first gap. I did not build it, because it adds up to six runs to each failing scenario that has a loop.

## Third design: how much each link explains

A link said only that some host was touched. Now each node counts its contributions by kind, and a loop's strength is its weakest link: the share of the
hosts in one kind of action that the preceding kind accounts for. I ablated the first two failures of each of 3,200 random changes (seeds 300 to 339), and then of another set (from seed 500).

| Step | Set | Loops that survive | Failures that need two controllers and have such a chain |
|---|---|---|---|
| The second design | First | 75 of 94 | 81 of 89 |
| The first violating service lists the chains that restart it, even if the control has as many. A failed `rollout` counts for the service that stopped it. | First | | 87 of 89 |
| Every link explains 40%, or one kind joins such a loop with 5% | Second | 233 of 266 | 285 of 298 |
| The strength is measured on the services that the verdict lists. A repair of a host that is down anyway explains nothing. Under ten occurrences need 60%. | Second | 169 of 177 | 284 of 298 |

The last row is fitted, and was measured while such a repair also ended its chain; [docs/internals/accuracy.md](../docs/internals/accuracy.md) has new seeds. The price is recall: over a quarter of the
loops that ablation supports are now listed as plain chains. `slow-start` has its loop through all three controllers in 25 of 33 failing scenarios, instead of 29. Its link from restarts
to scale-ups explains as little as 8%, which is why a weak step may join a strong loop. Whether a scale-up is undone within 30 minutes did not separate the rest.

I again left out ablation inside the verdict. It would add a round of full runs to the slowest verdicts of a burst, for a field that decides nothing. `twin explain` does it.
