# diff-drops-probe-timing

- Found by: an independent tester (a model).
- Trigger: Cut a `startupProbe` deadline from 60 s to 5 s while liveness period times threshold is 60 s (with the defaults: any edit up to 30 s). Or edit `livenessProbe.initialDelaySeconds` beside a `startupProbe`.
- Got: Empty output and exit 0. `review-change` prints "No setting differs." and exits 0, so the edit merges without a rehearsal.
- Cause: internal/fleet/manifest/workload.go removes the fields, then clamps the grace to 0 and overwrites the liveness delay.
- Fix: Every field is kept, and one that differs is opaque unless an emitted built-in key represents it. A deadline below the liveness failure time has [its own entry](short-startup-deadline-is-not-simulated.md).
- Test: `TestEveryMutationOfAManifestAltersItsDiff`.
