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
