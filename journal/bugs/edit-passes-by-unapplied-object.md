# edit-passes-by-unapplied-object

- Found by the developer of the webhook (K24).
- Got: a cut of CPU that fails alone passed in one review with an autoscaler of more pods, and was admitted although that autoscaler was never applied.
- Cause: the webhook admitted a review's objects one by one, each on the verdicts of the whole change.
- Fix: A review also derives each service's edit for every set of its objects that can be pending, in at most 15 further diffs. The history names the object of each admission.
  An admission needs passing verdicts for the state that it creates among the services that calls connect, and later reviews are rehearsed on only the admitted objects.
- Rejected: attributing keys to objects, because a CPU target is a product over two. Holding the pods' first stage for the other objects would not cover a count of replicas, an autoscaler or an update without stages.
- Cost: One more rehearsal for an object with modelled keys while a related one with modelled keys is pending; about 1 s on the test's 48 hosts. A Deployment that fails alone is refused until its autoscaler is applied,
  and two objects that each fail alone need smaller steps. Images, and reviews with one modelled object, cost nothing.
- Remains: an opaque key with the default or a fitted envelope is not rehearsed without the pending objects, or a new image beside a higher minimum would be refused on every busy service.
  Its expected failure is `version-passes-by-unapplied-object`. A workload may also drop `replicas` for a new autoscaler, and has one pod if that never comes: the first version refused that, and so the usual upgrade that enables autoscaling.
  Objects that the webhook does not gate count as applied, and so do a service's third and later edited ConfigMaps once its second is.
- Tests: `TestAnEditDoesNotPassByAnotherObjectThatIsNeverApplied` and `TestADeploymentThatPassesAlonePrecedesItsAutoscaler` of `test/review`, and those of `internal/cluster/reviews`.
