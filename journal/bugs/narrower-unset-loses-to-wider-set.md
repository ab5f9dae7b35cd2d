# narrower-unset-loses-to-wider-set

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: One edit has `set: {cache: {size: 50}}` for a service, and a narrower one `unset: [cache]` for one zone.
- Got: The rollout completes, and they have `cache.size: 50`.
- Cause: internal/fleet/spec/edit.go:65 overrides only equal key names, not members; the merged edit then applies `unset` before `set`.
- Fix: Such a submission is refused. Merging the edits differently would have changed stored digests.
- Test: TestEditsWithoutASingleMeaningAreRefused.
