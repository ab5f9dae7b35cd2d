# An agent's empty data directory overwrites the ledger's original value of a mapping

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `unset: [pool]` and then `set: {pool.min: 5}` complete. One agent restarts with an empty data directory and an unchanged config file. Both rollouts are reverted.
- Got: it ends with the reverted `pool: {min: 5}`. Its own value is lost. Both rollouts are `reverted`, and no drift or behind host is reported.
- Cause: internal/push/rollout/hostconfig.go:206 explains a mapping by its pushed members only if the agent's disk records a write. Line 234 then takes the host for reimaged, and stores the pushed member as its `Original`.
- Fix: Each watched key owns a disjoint part of the file: its value without the members that have their own state. Cost: a host's record has a state for each compared key.
- Test: TestRevertsOfNestedKeysRetraceTheirRollouts.
