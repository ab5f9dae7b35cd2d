# A catch-up gives a host half of a change

- Found by an independent tester (a model).
- Trigger: A sets `pool_min: 50, pool_max: 100` (from 1 and 10). B later sets `pool_max: 200`. A host is reimaged.
- Got: it reloads `pool_min: 50, pool_max: 10`, which no rehearsal or host ever had, and keeps it until B's catch-up stage gets a budget.
- Cause: internal/push/rollout/catchup.go, reconcileCommitted groups the lacking keys by findSource, so A's stage permits only the keys that no later rollout replaced.
- Fix: See catch-up-writes-replaced-value.md.
- Test: TestCatchUpGivesAWholeChange, TestCatchUpRevertsAWholeChange.
- First attempt: the stage wrote its rollout's own values of the replaced keys. Those may no longer work.
