# pushed-call-factor-counted-twice

- Found as a lead by an independent tester (a model), at a6dcb8e, and confirmed by the test.
- Got: After a push of `call_factor` to one zone, or during the recording, the callee's control has the wrong load.
- Cause: Calls were scaled from the config of a nameless host in the middle of the recording.
- Fix: They are scaled from the hosts' mean. If that changed during the recording, changes of the callees are unverified: the factor is part of the wiring that all runs share, so it cannot follow the time.
- Test: TestAPushedCallFactorCountsOnceOrNeedsAnApproval.
