# yaml-comment-corrupts-file

- Found by: an independent tester (a model).
- Symptom: Setting a commented list to `[]` wrote invalid YAML.
- Cause: The encoder misplaces a key's line comment, and nothing checked its output.
- Fix: The comment moves to the node that the encoder expects. Each write parses and compares its output.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
