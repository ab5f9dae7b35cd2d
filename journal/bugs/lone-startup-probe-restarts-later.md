# lone-startup-probe-restarts-later

- Found by: its developer (a model), as a cost of [startup-probe-without-liveness](startup-probe-without-liveness.md).
- Got: With a start of 60 s, a cut of a lone startup probe from 300 s to 200 s failed `changed-false-health`.
- Cause: The probe was translated into the keys of a liveness probe, because the model had no probe that ends at its first success.
- Fix: The key `repair.startup_timeout` is that probe. Repair then observes only starting hosts, so the protocol of controllers is unchanged.
- Test: `TestStartupTimeoutRestartsOnlySlowStarts`, `TestDiffTranslatesProbesAsTheKubeletRunsThem`.
