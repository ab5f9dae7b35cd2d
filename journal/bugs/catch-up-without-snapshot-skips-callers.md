# catch-up-without-snapshot-skips-callers

- Found by: a reader of the manual's limits (K38).
- Symptom: If a rollout's snapshot was deleted and its change no longer fitted the newest recording, its catch-up passed whatever it did to the callers.
- Cause: The limits took the calls from the same snapshot as the modelled effect.
- Fix: They then take the calls from the newest recording. The envelope alone still bounds the CPU, which can fail a costly catch-up that was rehearsed, and passes none beyond the envelope.
- Test: `TestCatchUpChecksItsCallersAfterItsSnapshotIsDeleted`.
- Cost: none.
