# diff-ignores-list-order

- Found by: an independent tester (a model).
- Trigger: Reorder a list of named items whose order Kubernetes uses: `env` with `$(NAME)` references, `initContainers`, or a VirtualService's routes.
- Got: Empty output and exit 0. `review-change` prints "No setting differs." and exits 0, so the edit merges without a rehearsal.
- Cause: internal/fleet/manifest/fields.go turns every list of named items into a map, which discards the order.
- Fix: A reordered list gives an opaque key that ends in `_order`.
- Test: `TestEveryMutationOfAManifestAltersItsDiff`.
