# In the last stage, the loss of the earlier stages' hosts is never an excess

- Found by an independent tester (a model).
- Trigger: 16 of a service's 18 hosts, all of earlier stages, vanish during the last bake.
- Got: `complete`, 18 of 18 updated. During the bake `lost_hosts` is shown as 0.
- Cause: internal/push/health/checks.go:78: without a comparison group the pooled rate is the observed rate, so no loss is significant. recordMeasurement then shows the first result, not the largest. In agents/last-stage-passes-without-evidence the stage's own hosts are lost, and the planner ignores the measured excess.
- Fix: A comparison group that is smaller than the updated one counts as equally large. The largest loss is shown.
- Test: TestLossOfEarlierHostsReversesTheLastStage.
