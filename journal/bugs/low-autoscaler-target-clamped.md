# low-autoscaler-target-clamped

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. 12 pods request 100m with a limit of 8 cores, and run exactly at their autoscaler's target of 50%.
- Got: `autoscaler.target_cpu: 0.01`. The replay without a change averages about 4 hosts, and `snapshot check` blames `fleet.yaml`.
- Cause: internal/fleet/manifest/diff.go clamps the value that internal/fleet/promimport/kubernetes_settings.go passes.
- Fix: Partial: the import names the services. A wider range would not help, because the model's autoscaler reads utilization in whole percent.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
