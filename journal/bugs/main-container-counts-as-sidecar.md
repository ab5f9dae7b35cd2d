# main-container-counts-as-sidecar

- Found by: an independent tester (a model), as a regression.
- Got: Without `--manifests`, more CPU for the container `app` beside an idle Istio proxy needed an approval.
- Cause: The import knew a main container only by the workload's name, so `app` counted as a [busy sidecar](main-limit-raise-hides-busy-sidecar.md).
- Fix: The only container besides the proxy of Istio or Linkerd is the main one. Other pods still need `--manifests` to avoid that approval.
- Test: `TestKubernetesPresetDescribesThePresentCluster`.
