# revert-reorders-mapping

- Found by: an independent tester (a model).
- Symptom: A revert sorted a mapping.
- Cause: The ledger stores normalized values.
- Fix: The agent stores each overwritten entry's text, path and position, and a revert restores them. An agent with an empty disk still writes the JSON form.
- Test: `TestRevertRestoresTheOriginalText`.
