# overlay-patch-disables-repair

- Found by: an independent tester (a model).
- Got: With `--manifests` on a Kustomize tree, a patch of `replicas` gave `repair.enabled: false`, and a slow start passed.
- Cause: The patch stated a namespace and its base did not, so they were two workloads, and the patch fitted better.
- Fix: Beside a workload without a namespace, one of that name without `spec.selector` is refused as defined twice.
- Test: `TestKubernetesPresetDescribesThePresentCluster`.
