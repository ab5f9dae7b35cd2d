# timeout-cut-ignores-partly-slow-period

- Found by an independent tester (a model), in the fix of timeout-cut-ignores-slow-period.
- Trigger: For 12 minutes, 45% of a callee's requests take over 2.5 s, and the others under 25 ms. Its caller's timeout is cut to 2 s.
- Got: It passes as `modelled`.
- Cause: My first fix estimated the slow share from a log-normal distribution. Two percentiles only bound that share, between 1% and 50%.
- Fix: The 99th percentile decides. So a cut below a mere spike of it needs an approval too.
- Test: TestATimeoutBelowTheLatencyOfASlowPeriodIsNoPlainPass. Its case with a fast median expected a plain pass, which was this bug.
