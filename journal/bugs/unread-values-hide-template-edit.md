# unread-values-hide-template-edit

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: The chart has `values-production.yaml`, which an Argo CD Application of the repository names. There is no twin-review.yaml. A template's production branch cuts 6 replicas to 1.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/render.go, `addFile` reports a values file that no source reads only if that file itself changes.
- Fix: The edit of a chart needs an approval if a deployer or an unread file gives it values that its source lacks.
- Test: TestEveryChangedFileIsAccountedFor.
- Cost: See [the design](../review-accounting.md).
