# last-evictions-equal-scale-down

- Found by a reviewer (a model), as the remainder of [evictions-pass-as-scale-down](evictions-pass-as-scale-down.md).
- Symptom: During the last stage most hosts are evicted gracefully and not replaced. The rollout completes.
- Cause: No host without the value is left to show that the removals spare such hosts.
- Partial fix: The last stage's hosts stand in for them. If all remain, and random removals would spare them less than once in 181 times, it is no scale-down.
  Test: TestEvictionOfAllEarlierHostsReversesTheLastStage.
- Why the rest has no fix: The agents shut down healthy, the next recording lacks the hosts, and nothing replaces them. Neither agents nor recordings know who removed a host,
  so a scale-down of the same hosts gives the planner identical input. Reversing both is [scale-down-of-last-stage-reverses-rollout](scale-down-of-last-stage-reverses-rollout.md).
- Fix with more input: `signals.desired_hosts` says how many shutdowns the autoscaler requested. Without that query, this is a limit. See [stage-evidence](../stage-evidence.md).
- Test: TestEvictionsInAllStagesReverseTheLastOne.
