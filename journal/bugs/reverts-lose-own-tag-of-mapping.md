# reverts-lose-own-tag-of-mapping

- Found by: a tester of config files (a model).
- Symptom: Files have `store: !Vault {path: db}`. After pushes of `"none"` and `{path: db}` and both reverts, the tag is lost, without drift.
- Cause (by reading): `Original.isRespelled` ignores the tags of mappings, so the pushed spelling replaces the host's own.
- Fix: [a spelling belongs to a source](../value-sources.md), so no comparison of types decides which ones stay.
- Test: `TestRevertsRestoreTheTagOfAMappingThatWasPushedAgain` of `test/pushsim`. The design has the cost.
