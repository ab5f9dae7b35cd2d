# upgrade-resumes-failed-catch-up

- Found by: a tester of restores and upgrades (a model).
- Symptom: A catch-up that had failed for its CPU continued after the upgrade from 0.4.0.
- Cause: `keepFailure` left `NeedsResume` false, so healthy hosts counted as recovered.
- Fix: It is true unless the old record names the host as unhealthy.
- Test: `TestCatchUpThatFailedOnAHealthyHostNeedsAResume` of `internal/push/migration`.
- Cost: None.
