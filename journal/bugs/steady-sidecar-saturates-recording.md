# steady-sidecar-saturates-recording

- Found by: an independent tester (a model).
- Got: A pod whose containers never exceeded 60% of their limits was recorded at 100%, and harmless changes failed.
- Cause: [An earlier fix](idle-sidecar-limit-hides-saturation.md) scaled the containers' mean uses in proportion, which a steady sidecar beside a daily peak refutes.
- Fix: The proportion is that of the workload's busiest sample, so the recorded peak is the share of the container that is then nearest to its limit. A fitted line was rejected: the application's noise would make a busy proxy look steady.
- Test: `TestKubernetesPresetHandlesSteadySidecarsMigrationsAndDuplicateSeries`.
