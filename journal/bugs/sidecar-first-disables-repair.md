# sidecar-first-disables-repair

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. In `--manifests`, `web` has the containers `sql-proxy` (no probe) and `app` (a liveness probe).
- Got: `repair.enabled: false`, without a warning.
- Cause: internal/fleet/manifest/workload.go picks the first container, and line 159 reads only its probe.
- Fix: Unless the main container is named, the first with a liveness probe gives the probes.
- Test: `TestDiffGivesEachEditItsServiceAndMeaning`.
