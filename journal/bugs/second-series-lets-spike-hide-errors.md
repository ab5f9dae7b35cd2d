# second-series-lets-spike-hide-errors

- Found by: an independent tester (a model), as a regression.
- Got: With two ports on each host and a spike of errors just before the start, a value that fails 30% of the requests reached all hosts.
- Cause: The fix of [noisy-series-hides-errors](noisy-series-hides-errors.md) selected the constant series, which had risen most, before the spike was discounted.
- Fix: The hosts' maxima are discounted too, and the larger increase counts. A second series that is always above the spike can still hide errors below it.
- Test: `TestEndedErrorSpikeLeavesTheBaselineBesideASecondSeries`.
