# erased-agent-data-nests-dotted-name

- Found by: the push core's developer (a model), as the limit of [a fix](mapping-value-loses-names.md).
- Symptom: A rollout removes `example.org: info` from a mapping, the agent's data directory is erased, and the rollout is reverted. The file gets `example: {org: info}`.
  twin reads both spellings as one path, so the host is neither behind nor drifted.
- Cause: The write names the leaf by its dotted path, and relies on the spelling that the agent has saved.
- Considered, not built: making the mapping the key after a new disk ID. That works only if twin manages the mapping, which it does not after the removal of one member.
- Wrong guess: sending `Leaf.DottedNames` in the permit. A trace of this test shows that it is 0, because the agent has reported only the leaf, whose JSON text has no names.
- Tried in the simulator's agent: refusing a rollback that has no saved spelling and must create the key's parent. The wrong name no longer appears.
  But the rule also refuses to restore an ordinary `db.pool.max` whose removal had emptied `pool`, which works without it, and that revert's stages did not end.
  A refused rollback of a nested key is the more common harm, so the rule was dropped.
- Fix: Since [agents report each key's names](push-deletes-managed-dotted-sibling.md), a captured leaf has them. The permit returns them for the keys that the file lacks.
  A new host thus also gets the fleet's spelling of a restored key.
- Cost: One more field in the permit, which an agent of 0.5.0 ignores. The names are those of the service's default, so an erased host that had spelled the key differently gets the others' spelling.
- Test: `TestRollbackRestoresADottedNameAfterTheAgentsDataWasErased` of `test/pushsim`.
