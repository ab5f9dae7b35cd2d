# stated-one-second-timeout-counts-as-assumed

- Found by an independent tester (a model). A regression of the fix of cut-of-pushed-first-timeout-passes.
- Trigger: `fleet.yaml` states `request_timeout: 1s`. A push raises it, the config is exported, and a change cuts it far above the calls' latency.
- Got: The cut needs an approval.
- Cause: A recorded value that equals the default counted as assumed.
- Fix: It counts so only if a callee's latency comes near it, because the fit of the recording does not depend on it otherwise. Such a cut of slow calls or of `concurrency` still needs an approval
  while the recording starts with the default value, and `fleet.yaml` states another or none.
- Test: TestADefaultTimeoutOfUnknownOriginMattersOnlyForSlowCalls.
