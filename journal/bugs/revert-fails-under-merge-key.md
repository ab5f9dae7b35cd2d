# revert-fails-under-merge-key

- Found by: an independent tester (a model).
- Symptom: A revert could not remove a key under a merged mapping.
- Cause: It also removed the emptied parent, which the merge key supplies.
- Fix: That parent is removed only if the merged one equals it.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
