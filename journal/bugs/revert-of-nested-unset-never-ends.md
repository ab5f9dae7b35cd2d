# A revert reloads one host without end, and restores no other

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. Three rollouts complete: `unset: [db]`, `set: {db.pool.max: 50}`, `unset: [db.pool]`. The last one is reverted.
- Got: after 70 s the rollout still runs. One host was reloaded 23 times, once per reverse stage, and the other 7 lack the value. With 4 hosts and 1 s bakes it ended as `reverted` while 3 lacked it.
- Cause: the first `unset` overrides `db.pool`, so internal/push/rollout/reconcile.go:140 takes any value of it for a leftover, also the member that the second rollout committed. The host never confirms.
- Fix: Each watched key owns a disjoint part of the file: its value without the members that have their own state. Cost: a host's record has a state for each compared key.
- Test: TestRevertsOfNestedKeysRetraceTheirRollouts.
