# second-namespace-blocks-reimport

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes` into one directory repeatedly, as `--every` does. Someone deploys `web` to a preview namespace.
- Got: exit code 3, "hosts without samples, although the previous import found some". A failed import keeps the old state, so by the code this lasts until that state is almost six hours old, and `--every` stores no snapshot meanwhile.
- Cause: internal/fleet/promimport/kubernetes_pods.go appends the namespace to the pods' names once the workload's name is ambiguous, and internal/fleet/promimport/state.go compares those names with the earlier ones.
- Fix: The import's state has pods by namespace and name.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
