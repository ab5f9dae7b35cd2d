# yaml-push-changes-other-keys

- Found by: an independent tester (a model).
- Symptom: Folded text gained newlines, and `{url: }` became an empty string.
- Cause: The encoder does not preserve these values.
- Fix: Such text is written in literal style, and such a null as `null`.
- Test: `TestWriteValuesKeepsYAMLValuesAndComments`.
