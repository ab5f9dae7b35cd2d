# revert-of-unset-moves-key

- Found by: an independent tester (a model).
- Symptom: A revert nested a dotted name.
- Cause: Originals had no path.
- Fix: The agent stores each overwritten entry's text, path and position, and a revert restores them. An agent with an empty disk still writes the JSON form.
- Test: `TestRevertRestoresTheOriginalText`.
