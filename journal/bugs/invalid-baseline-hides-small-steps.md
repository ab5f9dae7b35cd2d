# invalid-baseline-hides-small-steps

- Found by an independent tester (a model), in an unreleased fix.
- Trigger: A rollout lowers `autoscaler.min_hosts` from 14 to 12, and a later import has a `max_hosts` of 12. Small steps of `cpu_cost` follow.
- Got: All of them pass.
- Cause: The baseline's limits contradicted each other, so the service had no baseline for any key.
- Fix: Only those limits leave the baseline.
- Test: TestOutdatedBaselineOfOneKeyHidesNoStepsOfOthers.
