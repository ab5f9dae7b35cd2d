# kustomization-string-hides-chart

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: The root kustomization has `namespace: shop`, and no `helmCharts`. The unrelated chart `charts/shop` cuts 6 replicas to 1.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/inputs.go, `listReferences` takes every string of a kustomization for a path, also below `charts/`.
- Fix: Only the fields that hold paths are references.
- Test: TestEveryChangedFileIsAccountedFor.
- Cost: See [the design](../review-accounting.md).
