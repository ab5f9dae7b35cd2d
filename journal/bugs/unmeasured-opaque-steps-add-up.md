# unmeasured-opaque-steps-add-up (open)

- Found by: a reviewer (a model), as the remainder of [opaque-steps-add-up](opaque-steps-add-up.md).
- Symptom: two opaque pushes without a measured CPU cost still give a third one a plain pass. For startup times, see [opaque-startup-times-add-up](opaque-startup-times-add-up.md).
- Trigger: agents without `--cgroup`, and a policy whose `min_bake` allows stages of under a minute. The default is two.
- Cause: such stages have no CPU readings. They cannot enforce even one envelope, so twin has no bound on those pushes.
- Failed attempt: I charged the whole envelope of each push without a reading. With real agents and a service at 40% CPU, the fifth of seven versions without any cost
  and all later ones needed an approval, under `steady-state` alone. The ledger has the same records for those as for costly ones, so no rule can pass only the harmless series.
- Rejected: holding each stage until it has a reading. That is what a `min_bake` of a minute does, so it would override the policy that an operator has lowered on purpose.
  It would also expose those fleets to sustained-machine-load-reverses-rollout. Inferring the cost from the next recording misses every step that precedes that recording.
- Expected failure: `TestUnmeasuredStepsOfAnOpaqueKeyAddUp`.
