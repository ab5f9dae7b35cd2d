# deep-dotted-names-block-revert (partly fixed)

- Found by: the [search of YAML files](../file-outline.md) on the names `org.a`, `org.a.b` and `org.a.b.c`, after a tester's lead (a model). 62 of 200 seeds failed, and 28 still do.
- Symptom: After the removals of `org.a.b.c` and then of `org.a.b`, the second one's revert gave a new host both names, and the first one's revert did not end. Other reverts moved the names to the end of their mapping.
- Causes: Only names that a host still had made twin manage their mapping. A revert of the mapping did not reposition members that were saved under their common prefix.
- Fix: `LastPush` keeps the spelling of a removed name, which counts like a present one. The revert repositions all entries of such a prefix.
- Test: `TestHistoriesOfDeepDottedNamesThatFailedOnce` of `test/pushsim`.
- Cost: One optional field. An edit of the prefix of a removed dotted name now manages their mapping.
- Open: A removed name that had others beside it must not count, [or values are lost](new-host-keeps-removed-dotted-names.md). A revert can then still not end (6 seeds), or restore a wrong file.
  After pushes of `org.a.b.c.d` and `org.a.b.c`, the revert of the first makes twin refuse that of the second as adopted. The causes of these were not traced.
- Expected failure: `TestRevertsOfThreeNestedDottedNamesSucceed`.
