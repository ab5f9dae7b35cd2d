# timeout-cut-ignores-slow-period

- Found by an independent tester (a model).
- Trigger: A callee answers within 25 ms, except for 12 recorded minutes in which most calls take over 2.5 s. Its caller's timeout is cut to 2 s.
- Got: It passes as `modelled`.
- Cause: The model fits the callee's mean latency, and does not replay its recorded intervals.
- Fix: A cut is unverified if about a tenth of the calls exceed the new timeout in some interval, which is the margin of `error_spike`. A spike of the 99th percentile alone does not count.
- Test: TestATimeoutBelowTheLatencyOfASlowPeriodIsNoPlainPass.
