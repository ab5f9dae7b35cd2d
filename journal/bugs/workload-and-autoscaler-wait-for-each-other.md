# workload-and-autoscaler-wait-for-each-other

- Found by a tester of the protocols. A regression of 4ab2b36c, which no release has.
- Got: an approved review replaced an autoscaler by 40 smaller pods. The Deployment was refused until the autoscaler was deleted, and that deletion until the Deployment was applied.
- Cause: an admission needed passing verdicts for the state that its object creates, and each of the two edits failed alone.
- Fix, cost and tests: those of [helm-order-refuses-reviewed-upgrade](helm-order-refuses-reviewed-upgrade.md), which deletes that rule.
