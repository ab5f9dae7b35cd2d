# replicas-double-request-rate

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes` against a store to which two replicas write the same series, with the label `prometheus_replica`. `api` serves 300 requests per second.
- Got: `requests_per_second` 600 in `service_metrics.csv`, without a warning.
- Cause: internal/fleet/promimport/preset.go sums all series, whereas the queries for pods take the maximum over duplicates.
- Fix: Series that differ only in a usual replica label count once. Other label names still count twice.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
