# evictions-pass-as-scale-down

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: All hosts of earlier stages were evicted without replacements, and no host without the value. The rollout completed.
- Cause: The signs of a scale-down ignored the comparison group.
- Fix: If a service has hosts without the value, one of them must have left too. Without any, such evictions [can still equal a scale-down](last-evictions-equal-scale-down.md).
- Test: TestShutdownOfOnlyUpdatedHostsIsNoScaleDown.
