# dynamic-ports-understate-errors (open)

- Found by a reviewer (a model), as the remainder of a fix.
- Symptom: With unmatched ports, a series that rises from 0 to 25% beside a steady 12.5% counts as 12.5 points.
- Cause: Its increase is split between the two ranks that it passes.
- Fixed for ports that only differ between hosts: Series keep their identity over time, so they are also ranked by their change. The sum of the ranks' increases bounds the result.
  Without that bound, a spike that ended on another host was charged to a steady series.
  Tests: TestEndedErrorSpikeLeavesTheBaselineWithDynamicPorts, TestEndedSpikeOfAnotherHostIsNoIncreaseWithDynamicPorts.
- Why the rest has no fix: After ports change, the readings equal those of two series that each rose by 12.5 points. Summing the ranks would reverse rollouts in which no series exceeds the limit.
- Test: TestSeriesThatOvertakesAnotherKeepsItsIncreaseWithNewPorts, an expected failure.
