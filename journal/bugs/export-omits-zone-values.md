# export-omits-zone-values

- Found by: a reader of the manual's limits (K50).
- Symptom: `twin config export` lacked the values of single zones, and kept a key of `defaults` that a service had unset. A rehearsal with `--local` then had another config than the cluster's.
- Cause: `fleet.yaml` had no level for either.
- Fix: Its section `overrides` lists those edits. Local commands pin them as pushes, as a cluster pins its committed config. `twin snapshot create` warns that it skips them.
- Rejected: storing them in the recording. After a zone's revert, the ledger and the recording would each claim that zone's value.
- The values of single hosts stay out on purpose: `twin rehearse` on a cluster has none either (`mix.BuildCommitted`).
- Test: `TestLocalRehearsalOfAnExportHasTheCommittedConfig` of `test/gate`.
- Cost: A CLI of 0.5.0 refuses an export that has `overrides`.
