# revert-of-prefix-nests-unpushed-names (open)

- Found by: a tester of config files (a model).
- Symptom: `db.pool` is pushed beside `"pool.max"` and `"pool.min"`. Its revert turns both into `pool: {max, min}` on a host that joined with the newer image, without drift.
- Cause and attempts: As in [revert-nests-flat-names-of-joined-host](revert-nests-flat-names-of-joined-host.md).
- Expected failure: `TestRevertOfAPushedPrefixKeepsTheDottedNamesOfAJoinedHost` of `test/pushsim`.
