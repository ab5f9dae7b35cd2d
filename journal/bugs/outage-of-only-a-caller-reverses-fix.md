# outage-of-only-a-caller-reverses-fix (open)

- Found by: a developer (a model).
- Symptom: The changed service has no errors, and its caller was down. The caller starts after the first stage and fails most requests, which reverses the fix.
- Cause: Nothing tells a caller that was down from an idle one, whose series a query may also omit.
- Attempt: Taking a missing past rate for an outage caused `idle-caller-lets-harm-spread`, and was undone. The caller's agents would have to report their health at the rollout's start.
- Expected failure: `TestFixOfACallerThatWasDownIsNotReversedForItsRemainingErrors` of `test/stagesim`.
