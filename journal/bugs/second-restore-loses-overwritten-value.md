# second-restore-loses-overwritten-value

- Found as a lead by an independent tester (a model).
- Symptom: A backup held a lost write and a push over it, which reached the host only afterwards. After its restore, the revert of that push wrote the first backup's value.
- Cause: Only the permit saved the overwritten value, and the restore had discarded that permit.
- Fix: The report that replaces a lost write with an unfinished rollout's value saves it too.
- Test: `TestLostValueOutlastsASecondRestore`
