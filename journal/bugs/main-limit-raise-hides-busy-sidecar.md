# main-limit-raise-hides-busy-sidecar

- Found by: an independent tester (a model).
- Got: A larger main container halved the pods, which put each injected proxy at 120% of its limit. The change passed as `modelled`.
- Cause: The recorded CPU was the proxy's, and the diff credited it with the main container's raise.
- Fix: The import states the busiest sidecar's part of the utilization as `sidecar_cpu_ratio`. A lower factor of `cpu_cost` is unverified if the edit also removes hosts or has an opaque key. Clamping the factor was rejected: it would fail an edit that raises the sidecar's limit too. Cost: approvals for such edits, also of any pod with several limited containers whose main one the import does not know.
- Test: `TestKubernetesPresetDescribesThePresentCluster`, `TestAGainThatASidecarPreventsIsUnverified`.
