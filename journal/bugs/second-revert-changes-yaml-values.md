# second-revert-changes-yaml-values, second-revert-nests-own-dotted-name

- Found by: a tester of real agents.
- Symptom: One rollout removed members, a later one edited their mapping, and both were reverted. Hosts got `"off"` for `off`, 416 for `0640`, no tags or comments, and `www.example.com` as nested names.
- Cause: The agent had saved the spellings under the members' keys. Once the mapping was managed, the revert arrived as one value of the mapping, for which it had no original.
- Fix: A revert also loads the originals of the key's members, and restores each one whose value the write brings back.
- Test: `TestRevertOfAMappingRestoresTheOriginalsOfItsMembers` of `internal/push/configfile`. Cost: one scan of the agent's store for each written key.
