# cut-of-pushed-first-timeout-passes

- Found by an independent tester (a model), in the fix of first-timeout-passes-as-raise-of-default.
- Trigger: An approved rollout gives a service its first `request_timeout`. On the same recording, a change cuts it below the callee's latency.
- Got: It passes as `modelled`, also after an export.
- Cause: The model still assumes the default for the recording. My first fix looked for a value without an origin, but a real push stores the default as its old value. My test's push lacked that.
- Fix: A cut is unverified while the recording starts with the default value, unless `fleet.yaml` states that value.
- Test: TestATimeoutIsUnverifiedUnlessTheRecordedOneIsKnown.
