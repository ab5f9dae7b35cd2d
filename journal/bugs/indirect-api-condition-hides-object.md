# indirect-api-condition-hides-object

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: A chart tests `APIVersions.Has` in a named template that takes the version as an argument, as Bitnami's common chart does. Its ScaledObject's maximum falls from 12 to 1.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/render/conditional.go, `conditionPattern` matches only a string literal directly after `APIVersions.Has`.
- Fix: If a template computes the API that it tests, every API version that the chart names is offered.
- Test: TestEveryChangedFileIsAccountedFor.
- Cost: See [the design](../review-accounting.md).
