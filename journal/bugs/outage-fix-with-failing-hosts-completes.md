# outage-fix-with-failing-hosts-completes

- Found by: a tester (a model) of [the two baselines](../outage-two-baselines.md), of which it was a regression.
- Symptom: A fix that failed 90% of the requests on two of six hosts completed.
- Cause: The stages deferred the excess, and the last one has no comparison group, so its margin hid it.
- Fix: The completion waits for the mean error rate of the hosts that were down, and while over a quarter still fail.
- Test: `TestFixThatFailsOnSomeOfTheDownHostsDoesNotComplete`.
- Cost: None measured.
