# A second `unset` of a mapping completes and leaves its members on every host

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. Three rollouts complete: `unset: [debug]`, `set: {debug: {trace: all}}`, `unset: [debug]`.
- Got: the status is `complete` with 4 of 4 updated. Every host keeps `debug.trace: all`, the committed config lacks it, and no host has drift or is behind.
- Cause: internal/push/rollout/hostconfig.go:213 replaces the reported mapping by the agent's last write, which is the first removal. Line 151 counts every overridden member as held, whatever its value.
- Fix: Each watched key owns a disjoint part of the file: its value without the members that have their own state. Cost: a host's record has a state for each compared key.
- Test: TestRevertsOfNestedKeysRetraceTheirRollouts.
