# A catch-up writes a long-replaced value and takes a healthy host down for a whole bake

- Found by an independent tester (a model).
- Trigger: A sets `timeout` and `database: db-1`. B later sets `database: db-2`, and db-1 is retired (likewise a rotated password, or a bad value that B fixed). A host is reimaged.
- Got: A's catch-up writes db-1 and the host fails its health check. B's catch-up waits with "budget: max_service_percent is used up" until A's stage releases its share: 19 s for a 12 s bake, so minutes with real bakes. Every reimage of the service repeats it, and nothing rehearses the old value on today's fleet.
- Cause: internal/push/rollout/missed.go, permitReplacedKeys.
- Fix: Missed rollouts that share a key reach the host in one write with their current values, in a stage of the one with the smallest budget. Each one's halt stops the write.
- Test: TestCatchUpGivesAWholeChange, TestMergedCatchUpUsesTheSmallestBudgetAndObeysEachHalt.
- Cost: only that rollout's bake and checks judge the write.
