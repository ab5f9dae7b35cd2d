# list-push-deletes-item-comments

- Found by an independent tester (a model).
- Symptom: Appending one address to a list deleted all comments inside that list on every host.
- Cause: A list is one value, and its node was replaced by one that was parsed from JSON.
- Fix: Unchanged and edited items keep their comments. Reusing their nodes was rejected: it would also keep an unquoted `off` that the change quotes.
- Test: `TestEditedListKeepsTheCommentsOfItsRemainingItems`.
