# `budget` ends each stage 100 ms early

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: The check of `max_active_hosts` misses an overlap of under 100 ms.
- Outcome: Confirmed as necessary, and covered elsewhere. A history has the times of proposals, and not their order in the log, so the old check was wrong. The earlier review's reason, that a bake is far longer, does not hold: the workload bakes for 100 ms. But the ledger's simulation sums the active hosts in log order, without a tolerance.
- Test: TestSeededPushSchedulesAreSafeAndConverge and TestLedgerRefusesProposalsThatExceedABudget. The harness reported the planted bug `budgets-not-shared` 16 times in 15 faults.
- Remains: The reverse-stage limit of the checker is that of promise 3, which allows a reverse stage the largest budget that its rollout reached.
