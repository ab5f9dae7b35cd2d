# yaml-comment-in-flow-list-is-lost

- Found by: an independent tester (a model).
- Symptom: A push deleted the comments after an opening bracket.
- Cause: The parser drops them.
- Fix: They are read from the text, and moved above their entry.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
