# low-autoscaler-target-clamped

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. 12 pods request 100m with a limit of 8 cores, and run exactly at their autoscaler's target of 50%.
- Got: `autoscaler.target_cpu: 0.01`. The replay without a change averages about 4 hosts, and `snapshot check` blames `fleet.yaml`.
- Cause: internal/fleet/manifest/diff.go clamps the value that internal/fleet/promimport/kubernetes_settings.go passes.
- Fix: The key's range starts at 0.0001, and the stock autoscaler truncates utilization to a finer unit for a target below 10%. A first fix only warned. Capping the pod's capacity was rejected, because a harmless cut of the limit would then fail. A target above the pod's capacity is still replayed at 100%, with a warning: neither ever scales up.
- Test: `TestKubernetesPresetFollowsPodLifecycles`, `TestALowTargetScalesLikeAHighOne`.
