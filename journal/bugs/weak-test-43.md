# Test agents read a constant cgroup

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: The change had no second reader.
- Outcome: Confirmed as strict. It changed no assertion, and none of those tests is about CPU. The failure that it hid is a limit of the product, which now has an expected failure: without `--cgroup`, another program's load counts as the service's.
- Test: TestMachineCPUIsNotReportedAsTheServices (expected failure). TestRolloutThroughRealAgents reverses a rollout for real CPU.
