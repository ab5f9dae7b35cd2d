# revert-undoes-edit-of-dotted-sibling

- Found by: a tester of real agents.
- Symptom: The revert of `"org.hibernate"` reset a hand edit of the unmanaged `"org.hibernate.SQL"`, and deleted an added `"org.hibernate.type"`.
- Cause: An original holds the dotted names beside its key, which the key's removal deletes, and every restoration wrote all of them back.
- Fix: While the key has a value, a revert changes only its own entry.
- Wrong guess: The first fix required an own entry in the original too. The tester then lost the edits by reverting a new key (`revert-of-new-key-undoes-dotted-edits`).
- Test: `TestRevertKeepsEditsOfADottedNameBesideItsKey` of `internal/push/configfile`. Cost: none.
