# edit-passes-by-unapplied-object

- Found by the developer of the webhook (K24). Open.
- Got: a cut of CPU that fails alone passes in one review with an autoscaler of more pods, and is admitted although that autoscaler is never applied. So does a version that needs the autoscaler.
- Cause: the webhook admits a review's objects one by one, each on the verdicts of the whole change.
- Failed attempt (4ab2b36c): an admission needed passing verdicts for the state that it creates, at the cost of one more rehearsal, about 1 s on 48 hosts.
  That refused reviewed Helm upgrades halfway, and was undone: [helm-order-refuses-reviewed-upgrade](helm-order-refuses-reviewed-upgrade.md).
  It had already needed exemptions for opaque keys without a stated envelope, and for a count of replicas that is dropped for a new autoscaler.
- Fixed part: later reviews and stages are rehearsed on only the admitted objects, so no further edit passes by the absent autoscaler.
  A review derives each service's edit for every set of its objects that can be pending, in at most 15 further diffs, and the history names the object of each admission.
  Objects that the webhook does not gate count as applied, and so do a service's third and later edited ConfigMaps once its second is.
- Rejected: attributing keys to objects, because a CPU target is a product over two.
- Fixed part: the first stage of a staged update waits while the modelled edit of its service fails without the pending objects. Every object is still admitted, so Helm's order passes.
  That costs one rehearsal, and the gate's retry delay, only if an object is pending at that moment. An object that an exempt caller has applied counts as pending.
- Open: a count of replicas, an autoscaler, an update without stages, an opaque key, and a pending object of another service.
- Tests: `TestFirstStageWaitsForAnAutoscalerThatItsEditNeeds`, `TestAnEditDoesNotPassByAnotherObjectThatIsNeverApplied`, an expected failure, and `TestALaterReviewIsRehearsedOnOnlyTheAdmittedObjects`.
