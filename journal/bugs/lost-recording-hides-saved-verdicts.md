# lost-recording-hides-saved-verdicts

- Found by: an independent tester (a model).
- Symptom: With no intact copy of the newest recording, `twin rehearsal show` exited with 3 for saved verdicts.
- Cause: The fix of later-secret-stays-in-answers waited for that recording's declarations.
- Fix: Once its load has failed, answers hide the values of all application keys instead.
- Test: `TestVerdictsAreReadableWithoutTheRecording`.
- The tester's script also expected the values. They stay hidden, because the lost recording may declare them as secret.
