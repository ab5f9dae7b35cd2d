# revert-nests-flat-names-of-joined-host (open)

- Found by: a tester of config files (a model).
- Symptom: The removal of `db.pool` takes `"pool.max"` and `"pool.min"`. Its revert gives a host that joined with a newer image `pool: {max, min}`, without drift.
- Cause, by reading: The permit sets `db.pool` to a JSON mapping, which cannot state a name that spans the key's last segment, and the host has no saved spelling.
- Attempts: None, for lack of time.
- Expected failure: `TestRevertOfARemovedPrefixGivesAJoinedHostTheDottedNames` of `test/pushsim`.
