# unset-of-empty-mapping-reverses

- Found by: an independent tester (a model).
- Symptom: `unset: [cache, cache.size]` was reversed on a file with `"cache": {}` beside `"cache.size"`.
- Cause: the ledger expects a mapping to vanish with its last member. This one stayed, and counted as drift.
- Fix: the agent removes it, as it does a nested one.
- Not covered: a revert restores the dotted member, but not the empty mapping beside it. Both spellings are the same value to the ledger.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
