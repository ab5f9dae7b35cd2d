# missed-reverts-delete-flat-name

- Found by: a tester of config files (a model).
- Symptom: `"pool.max"` is removed and `db.pool` set. A host that joined afterwards and missed both reverts lost the unedited `"pool.min"`, which then showed as drift.
- Cause: Its catch-up removed the key `db.pool`. Outside a rollback, an agent removes the dotted names that extend a key with it.
- Fix: If such a write keeps one of those names, its key is their managed mapping.
- Test: `TestHostThatMissesTheRevertOfAPrefixKeepsTheNamesBesideIt` and `TestCatchUpRemovesARevertedPrefixWithoutTheNamesBesideIt` of `test/pushsim`.
- Cost: The permit has the whole mapping.
