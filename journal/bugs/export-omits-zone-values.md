# export-omits-zone-values (open)

- Found by: a reader of the manual's limits (K50).
- Symptom: `twin config export` lacks the values of single zones and hosts, so a rehearsal with `--local` has another config than the cluster's.
- Cause: It writes only each service's defaults.
- No fix was attempted: `fleet.yaml` has no level for a zone, so a fix is a new part of its format. The export cannot refuse instead, because it is also the way to give up a reference.
- Expected failure: `TestExportHasTheValueOfAZone` of `test/gate`.
