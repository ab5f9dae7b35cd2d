# fix-spreads-value-of-failed-catch-up

- Found by: an independent tester (a model).
- Symptom: a fix repaired the host of a failed catch-up, which then broke the next host, and so on. A regression of stage-lists-host-that-is-behind.md.
- Cause: the host counted as recovered, although it no longer had the value.
- Fix: a failure does not end while an unfinished rollout may have replaced one of its keys. Once that completes, the waiting hosts get both in one write.
- Test: `TestRecoveryByALaterRolloutDoesNotContinueAFailedCatchUp`.
