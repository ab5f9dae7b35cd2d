# exported-labels-import-one-host

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. kube-state-metrics is scraped without `honor_labels`, the default of a ServiceMonitor, so `namespace` and `pod` name the exporter, and `exported_namespace` and `exported_pod` the object.
- Got: exit code 0 and "coverage 100.0%" with one host: the kube-state-metrics pod and its CPU, as the only host of an application's service.
- Cause: internal/fleet/promimport/kubernetes.go ignores all owners but the first that `kube_pod_owner` gives for one pod; nothing looks for `exported_pod`.
- Fix: Renamed labels are an error that names `honor_labels`.
- Test: `TestKubernetesPresetNamesMissingAndRenamedSeries`.
