# pruned-secret-breaks-pods

Found by an independent tester (a model). An apply could delete a Secret that running pods, or the template of a reversal, require. No further pod then started.

- Cause: the webhook saw no Secret.
- Fix: it sees their deletions, and refuses those that a workload or an update needs. No review admits one, so no Secret reaches twin.
- Also: the deletion of a collection sends its objects without `request.name`, so the webhook found no reader of such a ConfigMap. It now reads the object's name.
- Cost: a Secret in use cannot be rotated by deleting and creating it.
- Tests: `TestGate/secret`, `TestGate/unreviewed` and `TestStages/secret`
