# A renamed host keeps a reverted value

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. Two rollouts of one key complete, a host gets a new name, and both rollouts are reverted.
- Got: 95 s later the renamed host has the first rollout's value, and both rollouts are `reverted`.
- Cause: not traced; compare revert-writes-default-over-own-value, and see causes/push.md.
- Fix: The original was the last rollout's old value. It is now that of the oldest rollout that this one replaced.
- Test: TestRevertsRemoveThePushedValuesOfANewHostsImage.
