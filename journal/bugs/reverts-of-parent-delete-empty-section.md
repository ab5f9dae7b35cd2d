# reverts-of-parent-delete-empty-section (open)

- Found by: a tester of config files (a model).
- Symptom: A host has `db: {}` or `db: null`. After pushes of `db.pool` and of `db`, and the reverts of both, the section is gone.
- Cause: By the code, `updateEmptySection` drops the saved empty section once a write finds no member in it, as the revert of the scalar `db` does.
- No fix was attempted.
- Expected failure: `TestRevertsOfAParentAndItsMemberKeepAnEmptySection` of `test/pushsim`.
