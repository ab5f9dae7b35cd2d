# short-startup-deadline-is-not-simulated

- Found by: a developer (a model), as the rest of diff-drops-probe-timing (K31).
- Got: With a startup probe that gives up after 20 s and a liveness probe that fails after 60 s, the rehearsal let a start take 60 s. A slower start passed, and the kubelet would restart it for ever.
- Cause: The deadline became a grace before the liveness failures, which cannot be negative.
- Fix: The translation lowers `repair.failure_threshold`, and if necessary the period, to that deadline. The fields of both probes stay opaque in that case.
- Rejected: `repair.startup_timeout`, which ends the simulation of the liveness probe.
- Test: `TestDiffTranslatesProbesAsTheKubeletRunsThem`.
- Cost: For such a workload, the model restarts an unhealthy pod earlier than the kubelet does.
