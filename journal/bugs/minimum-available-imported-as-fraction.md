# minimum-available-imported-as-fraction

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: With `--machines`, 9 replicas have `minAvailable: 7`, which the manifests show. A change cuts them to 7, so no drain can evict a pod.
- Got: A pass: the budget stays 2/9, which allows two evictions.
- Cause: internal/fleet/promimport/kubernetes_machines.go, `fetchDisruptionBudgets` turns a count into a fraction. internal/fleet/manifest/context.go, `addContext` does not read budgets.
- Fix: The import writes `pod.min_available`, which the model's drains keep at any size. Budgets are matched by their selectors, and deleted ones are dropped.
- Test: TestNodesBecomeMachines, TestDrainsKeepTheDisruptionBudget.
- Cost: None measured.
