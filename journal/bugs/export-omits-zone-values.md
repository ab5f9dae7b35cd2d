# export-omits-zone-values (open)

- Found by: a reader of the manual's limits (K50).
- Symptom: `twin config export` lacks the values of single zones and hosts, so a rehearsal with `--local` has another config than the cluster's.
- Cause: It writes only each service's defaults.
- No fix was attempted.
- Expected failure: `TestExportHasTheValueOfAZone` of `test/gate`.
