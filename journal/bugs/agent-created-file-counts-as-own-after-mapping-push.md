# agent-created-file-counts-as-own-after-mapping-push

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: An agent had created its file. After a push of a member and then of its mapping, it did not create the file again.
- Cause: The mapping had a value before its first write, so it counted as [the host's own](config-removed-without-agent-counts-as-empty.md).
- Fix: A mapping that had only added members is an added key.
- Test: `TestMappingOfAddedKeysIsAnAddedKey`.
