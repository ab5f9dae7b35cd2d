# revert-loses-yaml-anchor

- Found by: a tester of config files (a model), as a lead. Reproduced in the push simulator.
- Symptom: After a push and a revert of `mode: &shared old`, `size: *shared` is `size: old`. The values are equal, but a later edit of `mode` no longer reaches `size`.
- Cause: The push expands the aliases of the anchor that it replaces, and the revert restores only its own key.
- Fix: The agent's [outline](../file-outline.md) holds the anchors and aliases that a write can dissolve. A revert puts an alias back where both ends are equal again.
- Tests: `TestRevertsInAnyOrderRestoreAYAMLFile` of `test/pushsim` ([the search](../file-outline.md)), `TestRevertRestoresAYAMLAlias` and `TestRevertRestoresNoAliasThatAPersonHasExpanded`.
- Cost: one more value in the agent's store for each write.
