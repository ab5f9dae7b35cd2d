# interrupted-revert-never-reloads

- Found by: an independent tester (a model).
- Symptom: A revert under a halt ended without its reload.
- Cause: Any halt deferred the reload, and the file alone confirmed the host.
- Fix: The agent stores the permit's cleared halts, and reports no values until it has reloaded.
- Test: `TestInterruptedRevertIsNotConfirmedBeforeItsReload`.
