# machine-load-reverses-rollout

- Found by: a failing test, then an independent tester (a model).
- Symptom: without `--cgroup`, other programs' load reversed harmless rollouts.
- Cause: the whole host's CPU counted as the service's, even over a second.
- Partial fix: it counts only as a mean over 30 s or more. Cost: without `--cgroup`, a stage under a minute has no CPU check. Sustained load still reverses.
- Test: `TestMachineCPUIsNotReportedAsTheServices`, whose second half is an expected failure.
