# kubernetes-version-bound-refuses-chart

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: Chart.yaml has `kubeVersion: ">=1.28.0-0 <1.31.0-0"`, and helm's built-in version is outside that range.
- Got: Exit code 2, "incompatible with Kubernetes v1.36.0". Nothing can state the cluster's version.
- Cause: internal/fleet/render/source.go, `runHelm` never passes `--kube-version`.
- Fix: `kube_version` in twin-review.yaml, which the message names.
- Test: TestOnlyTheHeadsEditsRefuseAReview.
- Cost: See [the design](../review-accounting.md).
