# agent-refuses-yaml-headers

- Found by: an independent tester (a model).
- Symptom: A file with `%YAML 1.2`, or with only `---` and comments, got no push. A file whose last key had been removed stayed in flow style.
- Cause: The parser refuses that version, and reads such a file as null or as a flow mapping.
- Fix: The version directive is kept as text, and an empty document is a block mapping.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
