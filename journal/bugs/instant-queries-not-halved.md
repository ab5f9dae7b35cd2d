# instant-queries-not-halved

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes` with 60 pods, and a sample limit (scaled down to 750) that six hours of one pod fit and the query for all pods does not.
- Got: exit code 3 at the first refusal. `--hosts-per-query` does not apply to these queries.
- Cause: internal/fleet/promimport/kubernetes.go sends each `last_over_time(...[6h])` for the whole cluster through `fetchVector` (internal/fleet/promimport/ranges.go), which never splits. The preset's calls query has the same path.
- Fix: The presets' instant queries are halved by a label's values.
- Test: `TestOversizedInstantQueriesAreHalved`.
