# diff-skips-kinds-ending-in-list

- Found by: an independent tester (a model).
- Trigger: A manifest has a custom resource whose kind ends in `List`, such as `IPAllowList`. Edit its `spec`.
- Got: Empty output and exit 0. `review-change` prints "No setting differs." and exits 0, so the edit merges without a rehearsal.
- Cause: internal/fleet/manifest/workload.go treats every such kind as a list of objects, also without `items`.
- Fix: Only an unnamed object with nothing but items is a list.
- Test: `TestEveryMutationOfAManifestAltersItsDiff`.
