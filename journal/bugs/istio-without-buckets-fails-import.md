# istio-without-buckets-fails-import

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. Prometheus has `istio_requests_total`, and drops `istio_request_duration_milliseconds_bucket`, a usual way to reduce cardinality.
- Got: exit code 2 and no files: "--latency-p50-query returned no value", about a flag that the user did not give.
- Cause: internal/fleet/promimport/preset.go sets all four queries after it detects only the counter, and internal/fleet/promimport/services.go treats an empty result as the user's error.
- Fix: An empty result of a preset's query leaves latency unknown.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
