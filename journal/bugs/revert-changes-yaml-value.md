# revert-changes-yaml-value

- Found by: an independent tester (a model).
- Symptom: A revert quoted `off` and `.inf`, and dropped tags.
- Cause: Originals were stored only as JSON.
- Fix: The agent stores each overwritten entry's text, path and position, and a revert restores them. An agent with an empty disk still writes the JSON form.
- Test: `TestRevertRestoresTheOriginalText`.
