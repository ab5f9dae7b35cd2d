# second-limit-push-blocks-all-rehearsals

- Found by an independent tester (a model).
- Symptom: After a rise of both limits of an autoscaler and a cut of the minimum, no rehearsal of any service ended.
- Cause: The recorded config combined one push's old minimum with another's old maximum, which resolution rejects.
- Fix: The mix has replaced limits, and a held limit moves the other one. See push-of-effect-key-blocks-all-rehearsals.
- Test: `TestAnEarlierMinimumMayExceedTheCurrentMaximum`.
