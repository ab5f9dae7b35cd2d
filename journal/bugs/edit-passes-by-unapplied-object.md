# edit-passes-by-unapplied-object

- Found by the developer of the webhook (K24). Open.
- Got: a cut of CPU that fails alone passes in one review with an autoscaler of more pods, and is admitted although that autoscaler is never applied.
- Cause: the webhook admits a review's objects one by one, each on the verdicts of the whole change.
- Not built: rehearse each object's keys on top of the objects that the cluster already has. That needs the keys of each binding, and the live state of the other objects.
  It would also refuse a Deployment that precedes its autoscaler in one apply, which Helm does not repeat.
- Test: `TestAnEditDoesNotPassByAnotherObjectThatIsNeverApplied`, an expected failure.
