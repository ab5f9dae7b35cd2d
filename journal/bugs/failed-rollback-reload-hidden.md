# failed-rollback-reload-hidden

- Found by: an independent tester (a model).
- Symptom: A service kept a reverted value.
- Cause: A failed reload was never repeated.
- Fix: Reloads of reverts and controllers are repeated with backoff.
- Test: `TestRevertRestoresTheSpellingAndRepeatsAFailedReload`.
