# revert-nests-flat-names-of-joined-host (open)

- Found by: a tester of config files (a model).
- Symptom: The removal of `db.pool` takes `"pool.max"` and `"pool.min"`. Its revert gives a host that joined with a newer image `pool: {max, min}`, without drift.
- Cause: `IndexDottedNames` omits the names that extend a key of several segments, so the ledger captures them as nested members.
  The permit sets `db.pool` to a JSON mapping, which cannot state a name that spans the key's last segment, and the host has no saved spelling.
- Attempts: Writing each name under its own key changed nothing, because the ledger lacks its spelling. Reporting it would also change which mappings a start manages, and was not tried.
- Expected failure: `TestRevertOfARemovedPrefixGivesAJoinedHostTheDottedNames` of `test/pushsim`.
