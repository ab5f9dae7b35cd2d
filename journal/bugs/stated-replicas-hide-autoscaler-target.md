# stated-replicas-hide-autoscaler-target

- Found by: an independent tester (a model).
- Got: A cut of the CPU limit passed, because the simulated autoscaler added pods that the real one, which scales by the request, would not.
- Cause: The diff took a stated `replicas` as proof that no other file has an autoscaler.
- Fix: It multiplies the target whenever an autoscaler may exist. A disabled autoscaler ignores a factor that is out of range.
- Test: `TestDiffMultipliesTheTargetOfAnyAutoscaler`, `TestAnyFactorAppliesToTheTargetOfADisabledAutoscaler`.
