# redeploy-hides-memory-peak

- Found by an independent tester (a model), after the fixes of a6dcb8e.
- Got: Halving the memory limit passes as `modelled`, although pods that a deployment replaced had reached 90%.
- Cause: A run has only the latest hosts, each with its own peak.
- Fix: A change that puts the peak of an omitted host above its limit is unverified. It does not fail, because the deployment may have changed the limit or the use.
- Test: TestThePeakMemoryOfReplacedHostsCounts.
