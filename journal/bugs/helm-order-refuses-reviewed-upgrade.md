# helm-order-refuses-reviewed-upgrade

- Found by a tester of the protocols. A regression of 4ab2b36c, which no release has.
- Got: a passing review doubled the CPU request and halved the autoscaler's percentage, for the same target. `helm upgrade` was refused for the Deployment and applied the autoscaler, which left half of the change in the cluster.
  The automatic rollback of that half was refused, because no review had it.
- Cause: an admission needed passing verdicts for the state that its object creates. Helm applies a Deployment before its autoscaler, continues after a refusal, and does not repeat the request.
- Fix: that rule is deleted, which reopens [edit-passes-by-unapplied-object](edit-passes-by-unapplied-object.md). No rule at the admission can avoid both bugs:
  the Deployment's request and the cluster's state are the same whether or not the autoscaler follows.
  The old bug needs a pipeline that stops between two objects and is not repeated. This one needed only an ordinary upgrade, and the gate itself left the unrehearsed state.
- Rejected: failing the review if a state in Helm's order fails. That blocks harmless commits, such as pods of half the size and twice the count, and `kubectl` applies objects in the order of its files.
- Cost: the reopened bug. An admission no longer needs the further rehearsal. As in 0.5.0, a rollback of an admitted object needs its own review, also an automatic one.
  That is rehearsed on top of the admitted edits, so the rollback of a complete upgrade is refused if it fails there, as the removal of an autoscaler can.
- Tests: `TestAReviewedUpgradeIsAdmittedInTheOrderOfHelm` and `TestAReviewedRollbackOfAnIncompleteUpgradeIsAdmitted`.
