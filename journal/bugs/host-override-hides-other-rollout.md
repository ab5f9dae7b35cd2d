# One host's unrelated value hides another rollout's autoscaler setting from stage rehearsals

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: the service's first host has an adopted, inert `log_level`, and is offline. Rollouts of `autoscaler.min_hosts: 3` and `autoscaler.target_cpu: 0.6` overlap. Each passes the 50 built-in scenarios alone; together they fail.
- Got: both complete, and the `--controller` agent gives both values to the live autoscaler.
- Cause: internal/model/parameters.go:129 takes a service's own settings from the first host with the most pushes. The host with the adopted value ties with those of the other rollout, and lacks that rollout's value.
- Fix: A service has the pushes of all its hosts, in order.
- Test: TestServiceHasThePushesOfAllItsHosts.
