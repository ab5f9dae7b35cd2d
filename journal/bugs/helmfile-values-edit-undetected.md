# helmfile-values-edit-undetected

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: `web-values.yaml.gotmpl`, which helmfile.yaml names, cuts `replicaCount` from 6 to 1. Jsonnet and `.env` files take the same path.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/render.go, `addFile` drops every path for which `hasDocumentExtension` is false.
- Fix: A changed file that no source reads, and that is not inert, needs an approval.
- Test: TestEveryChangedFileIsAccountedFor.
- Cost: See [the design](../review-accounting.md).
