# reverts-of-parent-delete-empty-section

- Found by: a tester of config files (a model).
- Symptom: A host has `db: {}` or `db: null`. After pushes of `db.pool` and of `db`, and the reverts of both, the section is gone.
- Cause: Once `db` was managed, the rollback of its last member was sent as the removal of `db`. The first guess, that the agent forgets the section, was wrong.
- Fix: A rollback removes a mapping by its own key only if a rollout has removed it. The section that the agent puts back becomes the host's own value, and so is no drift.
- Tests: `TestRevertsInAnyOrderRestoreAYAMLFile` of `test/pushsim` ([the search](../file-outline.md)) and `TestRevertsOfAParentAndItsMemberKeepAnEmptySection`. Cost: none.
