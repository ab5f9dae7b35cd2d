# outgrown-baseline-hides-small-steps

- Found by an independent tester (a model), in an unreleased fix.
- Trigger: A rollout doubles `replicas`, and the next recording has twice the demand. Small steps of `cpu_cost` follow.
- Got: All of them pass.
- Cause: Since recordings no longer move the baseline, it kept the old size. It was overloaded, so the earlier pushes seemed to cost nothing.
- Fix: The baseline takes a larger recorded or imported size, unless the change only adds hosts. A step is also charged at least with the earlier steps of its own keys,
  which covers other outgrown values, such as a memory limit. Behind such a value, the steps of different keys still do not add up.
- Test: TestOutdatedBaselineOfOneKeyHidesNoStepsOfOthers.
