# unchanged-hooks-refuse-any-commit

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: Two applications each have an Argo CD hook with `generateName: migrate-`, and no namespace. A commit only adds a README.
- Got: Exit code 2, "both define Job migrate-".
- Cause: internal/fleet/manifest/select.go, `selectRelatedObjects` selects every object with a spec and no namespace, even if nothing differs. object.go, `listObjects` takes `generateName` for a name.
- Fix: Only two definitions of a changed, named object are an error.
- Test: TestOnlyTheHeadsEditsRefuseAReview.
- Cost: See [the design](../review-accounting.md).
