# start-within-kubelet-deadline-is-restarted

- Found with new pull requests on a fleet imported from a real Prometheus. Fixed.
- Got: With Kubernetes' default liveness probe, pods that start in 15 s were restarted in about half of their simulated starts. Their envelope was fitted to 1.05, so every version needed an approval. At 20 s every version failed.
- Cause: The stock repair acts when its threshold's time has passed, unless a probe has succeeded by then. The kubelet restarts only after a failed probe (pkg/kubelet/prober/worker.go), and the third is at least 20 s after the start. So the model was a period too strict.
- Fix: The import sets `probes_before_restart`, with which a start that ends before the deciding probe survives. The kubelet's timer does not start with the container, so that probe's time is drawn for each boot.
  A first fix took its earliest time. That left pods that start in 19 to 24 s no headroom; see [fitting](../fitting.md).
- Test: `TestStartNeedsAProbeBeforeTheDeadline`.
