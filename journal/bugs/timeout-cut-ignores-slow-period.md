# timeout-cut-ignores-slow-period

- Found by an independent tester (a model).
- Trigger: A callee answers within 25 ms, except for 12 recorded minutes in which most calls take over 2.5 s. Its caller's timeout is cut to 2 s.
- Got: It passes as `modelled`.
- Cause: The model fits the callee's mean latency, and does not replay its recorded intervals.
- Fix: A cut is unverified if a callee's 99th percentile exceeds the new timeout in an unusually slow interval. See also timeout-cut-ignores-partly-slow-period.
- Test: TestATimeoutBelowTheLatencyOfASlowPeriodIsNoPlainPass.
