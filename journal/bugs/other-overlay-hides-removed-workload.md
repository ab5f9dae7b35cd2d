# other-overlay-hides-removed-workload

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: `clusters/production` and `clusters/staging` include the same application. A commit removes it from production. Adding an object that staging already has takes the same path.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/manifest/select.go, `keepSelectedObjects`: equal definitions of one revision become one, so two before and one after compare as equal.
- Fix: An object that both revisions have, but not in the same units, needs an approval.
- Test: TestRevisionsAreComparedSourceBySource.
- Cost: See [the design](../review-accounting.md).
