# shared-control-read-before-its-key

- Found by an independent reviewer (a model), with the race detector, in about every second run of TestAFixAtAnyIndexOfALongSeriesDoesNotHideTheLaterSteps.
- Cause: `finishRun` woke the callers that waited for a control before it had set the control's key and base. They read both without the mutex.
- Fix: It wakes them last.
- Test: TestWaitingCallerGetsAControlWithItsKey, which the reviewer wrote. It needs the race detector.
