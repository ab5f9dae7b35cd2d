# idle-caller-reverses-outage-fix (open)

- Found by: a tester (a model) of the stage checks.
- Symptom: All hosts of a service are down, and its caller finishes no requests. The fix's first host lets 40% succeed, which counts as a rise of 60 points and reverses the fix.
- Cause: An idle host has a past rate of 0 and is not in `LacksBaseline`, so `adjustErrorRate` keeps that rate during the outage of its callee.
- Attempt: None. The signals would have to report idle hosts separately: treating them as down caused `idle-caller-lets-harm-spread`.
- Expected failure: `TestFixIsNotReversedForTheRemainingErrorsOfACallerThatWasIdle` of `test/stagesim`.
