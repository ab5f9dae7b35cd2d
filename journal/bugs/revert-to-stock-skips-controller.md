# The rehearsal of a revert to a stock controller omits the controller

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: a change replaces the stock autoscaler and sets one key. A later upgrade of repair makes its revert need a rehearsal. With the current settings the stock autoscaler is harmful.
- Got: the rehearsal passes and the revert starts. If the upgrade set no key (`UPGRADE_ONLY=1`, run once), the revert exits with 2: "the change needs at least one key".
- Cause: internal/push/mix/edits.go:228 drops restored settings with an empty value, which is how the stock controller is stored.
- Fix: The inverse change names the stock controller.
- Test: TestInverseOfAnUpgradeRunsTheStockController.
