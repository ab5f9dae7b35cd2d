# restore-locks-deployment

- Found by: a reader of the code (a model), K116. Reproduced on a real control plane, with a record whose rollout the ledger lacks.
- Got: The webhook refused every other template, and told the user to revert a rollout that did not exist.
- Cause: The controller took "not found" for a failed request, and waited for the rollout's end.
- Fix: It restores the old template, keeps the pods as they are, and disconnects the replicas. The record then yields to the next reviewed edit, as after a reversal.
- Rejected: yielding without restoring the template, after which a refused write would free the unverified one; ending the update, after which Kubernetes would replace pods without a permit.
- Test: `TestStagesUnderDisturbances/restore`.
- Cost: The pods stay mixed until the next edit.
