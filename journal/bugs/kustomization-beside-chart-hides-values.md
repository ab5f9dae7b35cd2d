# kustomization-beside-chart-hides-values

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: twin-review.yaml states a chart and its values. The chart's directory also has the kustomization of a post-renderer. The values cut 6 replicas to 1.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/source.go, `renderSource` prefers the kustomization, and ignores `values`, which `loadConfig` has accepted.
- Fix: A source that states values or a release is rendered by Helm.
- Test: TestEveryChangedFileIsAccountedFor.
- Cost: See [the design](../review-accounting.md).
