# diff-merges-namespaces

- Found by: an independent tester (a model).
- Trigger: One file has ConfigMaps (or other objects that are no workload) of one name in two namespaces. Edit any but the last.
- Got: Empty output and exit 0. `review-change` prints "No setting differs." and exits 0, so the edit merges without a rehearsal.
- Cause: internal/fleet/manifest/workload.go builds the key from kind and name without the namespace, and overwrites earlier objects.
- Fix: Keys include the namespace or group where objects differ only in those.
- Test: `TestEveryMutationOfAManifestAltersItsDiff`.
