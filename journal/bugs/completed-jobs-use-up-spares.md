# completed-jobs-use-up-spares

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. Three nodes of 8 cores run 6 pods of 0.5 cores. CronJobs have left 12 pods in phase `Succeeded`, which requested 2 cores each.
- Got: 0 spares, so no rehearsal can scale up or replace a host. `cpu_cost: 1.3` fails, and passes in the control.
- Cause: internal/fleet/promimport/kubernetes.go sums `kube_pod_container_resource_requests` without `kube_pod_status_phase`; kube-state-metrics exports it until the pod object is deleted.
- Fix: Requests of ended pods do not count.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
