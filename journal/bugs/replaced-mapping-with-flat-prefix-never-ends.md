# replaced-mapping-with-flat-prefix-never-ends (open)

- Found by: a tester (a model), at f9bde717
- Severity: endless rollout that reloads a host every second (also in 0.5.0 for this case; remainder of push-of-flat-prefix-never-ends)
- Promise: a passing rollout completes or is reversed, and hosts get the rehearsed values
- Symptom: With `level: {"org.hibernate": DEBUG, "org.spring": INFO}`, of which the first was pushed, a change with `unset: [level]` and `set: {level.org: ERROR}` repeats stages for ever. The canary gets `org`, keeps both removed names, and reloads 20 times in 20 s.
- Cause (by reading, not confirmed): the target lacks the flat names, but the write sets `level.org` by its own key, which leaves them beside it (keepsFlatName in internal/push/plan/flatnames.go, or the agent's order of edits), so the host never holds the target.
- Repeats: 2 of 2; CONTROL=1 passes. The variant {"db": {"pool.max": 1, "pool.min": 1}} with `unset: [db]`, `set: {db.pool: 7}` also never ends, on both releases.
- Attempt: none yet.
- Expected failure: `test/knownbugs/cases/replaced-mapping-with-flat-prefix-never-ends`.
