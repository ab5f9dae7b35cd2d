# completed-pods-count-as-failures

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. Four pods of Argo Workflows end in phase `Succeeded`.
- Got: 4 services, each with a host failure.
- Cause: internal/fleet/promimport/kubernetes.go excludes only Jobs, and kubernetes_pods.go ignores the phase.
- Fix: Membership ends in phase Succeeded.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
