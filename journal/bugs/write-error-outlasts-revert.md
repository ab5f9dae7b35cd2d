# write-error-outlasts-revert

- Found by: an independent tester (a model).
- Symptom: `twin status` kept the write error of a host after the rollout had been reverted.
- Cause: an agent repeats that error until another write succeeds.
- Fix: the ledger drops it once the host reports all desired values.
- Test: `TestWriteErrorEndsOnceTheHostHasNothingToWrite`.
