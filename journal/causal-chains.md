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
