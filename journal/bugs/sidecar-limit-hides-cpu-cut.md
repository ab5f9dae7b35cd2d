# sidecar-limit-hides-cpu-cut

- Found by: an independent tester (a model).
- Trigger: Halve the main container's CPU limit (200m to 100m) in a pod whose unchanged proxy sidecar requests 10m and has a limit of 2.
- Got: `cpu_cost` times 1.048: 50 of 50 pass as `modelled`, and the gate is open. Without the sidecar, 50 of 50 fail.
- Cause: internal/fleet/manifest/workload.go sums the containers' limits, and internal/fleet/manifest/diff.go divides the sums.
- Fix: The deepest cut of any container counts, also for memory. Cost: trimming an idle sidecar's limit can be blocked. The mutation test found that a first version hid the main container's edit behind a sidecar's cut.
- Test: `TestDiffGivesEachEditItsServiceAndMeaning`.
