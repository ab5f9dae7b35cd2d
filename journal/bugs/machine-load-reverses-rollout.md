# machine-load-reverses-rollout

- Found by: a failing test, then an independent tester (a model).
- Symptom: without `--cgroup`, other programs' load reversed harmless rollouts.
- Cause: the whole host's CPU counted as the service's, even over a second.
- Partial fix: it counts only as a mean over 30 s or more. Cost: without `--cgroup`, a stage under a minute has no CPU check. Sustained load still reverses.
- Test: `TestMachineCPUIsNotReportedAsTheServices`, whose second half is an expected failure.
- No complete fix is possible without `--cgroup`: the agent then has only a file and two commands, such as `systemctl reload` and `curl`, and none names the service's processes. A new worker of the service and another program give it the same readings. Ignoring both would drop the documented CPU check of every agent without `--cgroup`, and so trade a needless rollback for a missed one.
