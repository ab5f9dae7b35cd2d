# first-timeout-passes-as-raise-of-default

- Found by an independent tester (a model).
- Trigger: The fleet states no `request_timeout`. A change gives a service one of 2 s, and its callee's median latency is 3.5 s.
- Got: It passes as `modelled`, as a raise from twin's default of 1 s.
- Cause: The model counts only the timeouts beyond those that the recording had under the old value. Only `concurrency` was known to depend on its old value so.
- Fix: A timeout is unverified without a stated old value. So is a cut of either key after a push that the recording's start lacks, because the model still assumes the default there.
- Test: TestATimeoutIsUnverifiedUnlessTheRecordedOneIsKnown.
