# missing-readiness-probe-zeroes-startup-time

- Found by an independent tester (a model).
- Symptom: A liveness delay below the real startup time passed as `modelled`.
- Cause: Without a readiness probe a pod is ready at once, and the import took that for its startup time.
- Fix: The import sets `pod.lacks_readiness_probe`, and a shorter deadline is then unverified. A first attempt set `live_before_ready`. The case passed, but by an unrelated approval: that rule applies only to starts that outlast the deadline. Omitting `startup_time` was rejected, because the default of 20 s can fail the default liveness probe in the replay.
- Test: `TestImportReportsAMissingReadinessProbe`, `TestShorterDeadlineForAnUnmeasuredStartIsUnverified`.
