# unset-drops-other-comments

- Found by: an independent tester (a model).
- Symptom: An unset deleted the comments around its key.
- Cause: They belonged to the key's node.
- Fix: They move to a neighbour.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
