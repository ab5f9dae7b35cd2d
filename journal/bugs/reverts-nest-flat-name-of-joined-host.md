# reverts-nest-flat-name-of-joined-host (open)

- Found by: a tester of config files (a model).
- Symptom: The top-level `"pool.max"` is pushed, removed, and pushed with its first value. After the three reverts, a host that joined before the last push has `pool: {max}`, without drift.
- Cause, by reading: `Document.MatchOriginals` gives a spelling from another source other styles but keeps its path, which takes precedence over the permit's dotted names.
- Attempts: None, for lack of time.
- Expected failure: `TestRevertsGiveAJoinedHostTheDottedName` of `test/pushsim`.
