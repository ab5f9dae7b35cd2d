# revert-loses-yaml-anchor (open)

- Found by: a tester of config files (a model), as a lead. Reproduced in the push simulator.
- Symptom: After a push and a revert of `mode: &shared old`, `size: *shared` is `size: old`. The values are equal, but a later edit of `mode` no longer reaches `size`.
- Cause: The push expands the aliases of the anchor that it replaces, and the revert restores only its own key.
- No fix was attempted.
- Expected failure: `TestRevertRestoresAYAMLAlias` of `test/pushsim`.
