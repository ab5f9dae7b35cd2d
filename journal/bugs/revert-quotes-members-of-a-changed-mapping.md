# revert-quotes-members-of-a-changed-mapping

- Found by: an independent tester (a model).
- Symptom: A revert wrote `z: no` as `"no"` in a mapping of which another member had changed since its spelling was saved.
- Cause: A saved spelling was used only if the whole value was equal.
- Fix: The latest spelling of the mapping is restored, and only the members that differ are replaced.
- Test: `TestRestoredMappingKeepsTheSpellingsOfItsUnchangedMembers`.
