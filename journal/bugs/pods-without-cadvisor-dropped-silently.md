# pods-without-cadvisor-dropped-silently

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. kube-state-metrics reports 11 ready pods, but 2 of 3 nodes have no `container_cpu_usage_seconds_total` (their kubelet is not scraped, or omits the `container` label).
- Got: exit code 0, "coverage 100.0%", 3 hosts. `web` has a third of its hosts and demand, and `billing` is absent. Nothing names them.
- Cause: internal/fleet/promimport/hosts.go collects the pods in `upOnly`, but only the path for machines (hosts.go) reports that list; internal/fleet/promimport/kubernetes_pods.go fails only if no pod has CPU.
- Fix: Over five minutes without CPU at either end of readiness is a partial result. Cost: one unscraped node needs `--allow-partial`.
- Test: `TestKubernetesPresetNamesMissingAndRenamedSeries`.
