# other-version-clears-crash-test

- Found by: a tester of verdicts (a model).
- Symptom: An image that reaches all of db's hosts in one stage passed beside a flag for another service.
- Cause: The crash run ends at the first value that crashes.
- Fix: `checkFirstStages` judges the stages of each opaque value.
- Test: `TestAnotherVersionDoesNotClearTheCrashTest`.
- Cost: No further run.
