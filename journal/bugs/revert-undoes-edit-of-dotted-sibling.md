# revert-undoes-edit-of-dotted-sibling

- Found by: a tester of real agents.
- Symptom: The revert of `"org.hibernate"` reset a hand edit of the unmanaged `"org.hibernate.SQL"`, and deleted an added `"org.hibernate.type"`.
- Cause: An original holds the dotted names beside its key, which the key's removal deletes, and every restoration wrote all of them back.
- Fix: If the key has a value both now and in the original, only its own entry is restored.
- Test: `TestRevertKeepsEditsOfADottedNameBesideItsKey` of `internal/push/configfile`. Cost: none.
