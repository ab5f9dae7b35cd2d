# import-ignores-zone-and-pool-bounds

- Found by: a reader of the manual's limits (K30). Reproduced with synthetic series in a real Prometheus.
- Got: A StatefulSet with zonal volumes, or a workload that selects one zone, got replacements from other zones in every rehearsal. Two workloads of one small pool each got all of its room.
- Cause: The model gives any spare to any service, and `unmodelled.host_limit` was computed for each workload alone.
- Fix: The import reads each pod's claims. A workload with a claim that pods of only one zone mount, or that selects one zone, gets `unmodelled.start`.
  Workloads with the same eligible nodes divide those nodes' room by their expected growth, if the spares include other pools'.
- Rejected: pools in the model, which would be a feature. Pools that only overlap are still counted separately (`overlapping-pools-count-room-twice`, an expected failure).
- Tests: `TestImportMarksAWorkloadThatIsBoundToItsZones`, `TestWorkloadsOfOnePoolShareItsRoom`.
- Cost: One more query. Edits of such workloads that rely on new hosts need an approval, also on a regional volume, until `fleet.yaml` sets the key to `false`.
