# revert-of-member-misses-spelling-of-mapping

- Found by: the [search of YAML files](../file-outline.md), seed 477.
- Symptom: A removal emptied `level`. After an earlier rollout's revert had brought the mapping back, its own revert nested the dotted name `org.hibernate`.
- Cause: The agent had saved that spelling under the key `level`, and looked only under the permit's key and its members.
- Fix: A revert also takes a value's spelling from the originals of its parents (`ExtractOriginal`).
- Test: `TestFileHistoriesThatFailedOnce` of `test/pushsim`. Cost: such a revert parses those originals.
