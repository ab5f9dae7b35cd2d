# dynamic-ports-understate-errors

- Found by a reviewer (a model), as the remainder of a fix.
- Symptom: With unmatched ports, a series that rises from 0 to 25% beside a steady 12.5% counts as 12.5 points.
- Cause: Its increase is split between the two ranks that it passes.
- Fixed for ports that only differ between hosts: Series keep their identity over time, so they are also ranked by their change. The sum of the ranks' increases bounds the result.
  Without that bound, a spike that ended on another host was charged to a steady series.
  Tests: TestEndedErrorSpikeLeavesTheBaselineWithDynamicPorts, TestEndedSpikeOfAnotherHostIsNoIncreaseWithDynamicPorts.
- Fix: A host has one rate, weighted by its requests, so its series need no identity. That replaces the ranks. See [stage-evidence](../stage-evidence.md).
- Test: TestHostHasOneRateOfAllItsRequests.
