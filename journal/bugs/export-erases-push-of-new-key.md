# export-erases-push-of-new-key

- Found by an independent tester (a model).
- Symptom: After an export, the cost of a newly pushed key counted as part of the earlier telemetry, so a harmful change passed.
- Cause: A push had no previous edit for a key that was absent before it.
- Fix: That edit unsets the key.
- Test: `TestSampleBeforeAPushLacksItsNewKeyAfterAnExport`.
