# unset-leaves-flat-members

- Found by: an independent tester (a model).
- Symptom: `unset: [cache]` left `"cache.size"`.
- Cause: Only prefixes of a key were matched.
- Fix: Reads and removals include dotted members.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
