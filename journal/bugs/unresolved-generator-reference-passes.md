# unresolved-generator-reference-passes

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: A `configMapGenerator` is renamed, and the Deployment's `envFrom` is not. Kustomize leaves the reference without its hash, and the old ConfigMap is removed. No new pod can start.
- Got: Exit code 0.
- Cause: internal/fleet/manifest/references.go, `listMissingKeys` checks only the ConfigMaps that the manifests have, and coverage.go, `softwarePathPattern` covers `envFrom`.
- Fix: A newly required ConfigMap or Secret that no manifest provides needs an approval.
- Test: TestReferencesAreResolvedOverWholeObjects.
- Cost: See [the design](../review-accounting.md).
