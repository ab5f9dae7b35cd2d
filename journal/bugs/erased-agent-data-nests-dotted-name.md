# erased-agent-data-nests-dotted-name (open)

- Found by: the push core's developer (a model), as the limit of [a fix](mapping-value-loses-names.md).
- Symptom: A rollout removes `example.org: info` from a mapping, the agent's data directory is erased, and the rollout is reverted. The file gets `example: {org: info}`.
  twin reads both spellings as one path, so the host is neither behind nor drifted.
- Cause: The write names the leaf by its dotted path, and relies on the spelling that the agent has saved.
- Considered, not built: making the mapping the key after a new disk ID. That works only if twin manages the mapping, which it does not after the removal of one member.
  The whole fix sends `Leaf.DottedNames` in the permit. It changes the protocol and the agent's writer, which was too late for the final checks of 0.5.0.
- Test: `TestRollbackRestoresADottedNameAfterTheAgentsDataWasErased` of `test/pushsim`, an expected failure.
