# recording-ignores-reverted-value

- Found by a developer, from a limit in the documents of a6dcb8e.
- Symptom: A rollout halves `cpu_cost`, a recording shows that, and the rollout is reverted. Rehearsals took the halved CPU for that of the old value, so harmful changes passed.
- Cause: The mix had only the values that hosts still hold, and those that a later rollout replaced.
- Fix: A push can have a time of removal. Such a push counts only for the recorded config. Replaced and reverted values both use it, the latter per host from the stored stages, so the ledger needed no change. A recording that ends with reverted `replicas` leaves the size open.
- Rejected: A second push of the old value. It would override later edits of `fleet.yaml`.
- Test: `TestSampleBeforeARevertHasTheRevertedValue`, `TestARevertedSavingGivesNoHeadroom`, `TestRecordingReflectsAValueUntilItsRevert`.
