# application-edit-rehearsed-on-other-service

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: The Application `checkout` is in the namespace `argocd`, and deploys the recorded service `checkout` to `shop`. Its `image.tag` changes. The repository also has the Deployment `web`.
- Got: Only `web` gets the key, and passes. Exit code 0.
- Cause: internal/fleet/manifest/diff.go, `assignObjects` looks the name up in the object's own namespace. It then falls back to all workloads, as does `findDefaultOwners` in select.go, and the key stays covered.
- Fix: In a review, the edit of an object whose owner is guessed needs an approval.
- Test: TestGuessedOwnerAndUsedSecretNeedAnApproval.
- Cost: See [the design](../review-accounting.md).
