# removed-pull-secret-passes

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: the pods get `imagePullSecrets` from their ServiceAccount. A commit removes that Secret, so no new node can pull the image.
- Got: exit code 0.
- Cause: internal/fleet/manifest/references.go, `listReferrers`, and index.go, `newObjectSet`, search only an object's `spec`, which a ServiceAccount lacks.
- Fix: References and selectors are searched in the whole object.
- Test: TestGuessedOwnerAndUsedSecretNeedAnApproval.
- Cost: See [the design](../review-accounting.md).
