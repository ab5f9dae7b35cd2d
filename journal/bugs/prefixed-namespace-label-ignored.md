# prefixed-namespace-label-ignored

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: A NetworkPolicy admits only namespaces with `app.kubernetes.io/name: gateway`. A commit changes that label of the Namespace, so no request reaches `web`.
- Got: Exit code 0, "No setting differs", and nothing under *Not reviewed*.
- Cause: internal/fleet/manifest/object.go, `newFieldSet` asks `isSelectedBy` only for a name without a prefix.
- Fix: A namespace's labels count with a prefix too, and so does any object's label that a selector reads.
- Test: TestReferencesAreResolvedOverWholeObjects.
- Cost: See [the design](../review-accounting.md).
