# replaced-mapping-with-flat-prefix-never-ends

- Found by: a tester (a model), at f9bde717
- Severity: endless rollout that reloads a host every second (also in 0.5.0 for this case; remainder of push-of-flat-prefix-never-ends)
- Promise: a passing rollout completes or is reversed, and hosts get the rehearsed values
- Symptom: With `level: {"org.hibernate": DEBUG, "org.spring": INFO}`, of which the first was pushed, a change with `unset: [level]` and `set: {level.org: ERROR}` repeats stages for ever. The canary gets `org`, keeps both removed names, and reloads 20 times in 20 s.
- Repeats: 2 of 2; CONTROL=1 passes. The variant {"db": {"pool.max": 1, "pool.min": 1}} with `unset: [db]`, `set: {db.pool: 7}` also never ends, on both releases.
- Cause: `listAssignments` stated the removal of `level.org.hibernate` by the key `level.org`, whose new value leaves dotted names beside it.
- Fix: A parent whose value would leave the name does not stand for its removal (`isRemovedAsMapping`).
- Tests: `TestRevertsInAnyOrderRestoreAYAMLFile` of `test/pushsim` ([the search](../file-outline.md)), with seed 260 in `TestFileHistoriesThatFailedOnce`. Cost: none.
