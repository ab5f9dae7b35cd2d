# catch-up-splits-fully-replaced-change

- Found by: an independent tester (a model). A regression of the catch-up by rollout; a6dcb8e wrote all values at once.
- Symptom: after pushes of `max: 100`, `min: 60` and `max: 200`, a reimaged host reloaded `min: 60` with its image's `max: 10`.
- Cause: only rollouts that shared a key were merged. The first push decided no key any more, so nothing gave the second one the value that it was rehearsed with.
- Fix: a rollout also merges with a later one that has replaced an earlier value that the host lacks. A group includes the missed rollouts between its members.
- Not covered: a group that starts with a revert follows the earlier rule.
- Test: `TestCatchUpGivesNoValueWithoutThoseThatItWasRehearsedWith`.
