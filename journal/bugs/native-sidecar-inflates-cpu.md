# native-sidecar-inflates-cpu

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. Pods have a sidecar in `initContainers` with `restartPolicy: Always`, as Istio and Cloud SQL proxies do. The application and the sidecar each use 0.2 cores of a limit of 0.5.
- Got: CPU 0.8, without a warning.
- Cause: internal/fleet/promimport/kubernetes_pods.go sums the use of all containers, but internal/fleet/promimport/kubernetes.go and 113 read only `kube_pod_container_*`. kube-state-metrics reports such a sidecar as `kube_pod_init_container_*`.
- Fix: Native sidecars' limits and requests count. Cost: three more queries.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
