# yaml-flow-timestamp-blocks-every-write

- Found by: an independent tester (a model).
- Symptom: A file with `{until: 2027-02-01T10:00:00Z}` got no push and no revert. `{start: 12:30}` became a string.
- Cause: The encoder quotes a scalar with a colon in a flow collection, and the check of its output then refused the write.
- Fix: Such a collection is written as a block.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
