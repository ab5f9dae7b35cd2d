# edit-to-withdrawn-value-is-overwritten

- Found by: the checker of [recorded histories](../audit-of-edits.md), run by a developer (a model).
- Symptom: A host held two keys of a running rollout, and one was edited. Another rollout's rollback withdrew the other key. The edit was then undone. That showed no drift, and a write of no rollout replaced the value.
- Cause: `Host.Drift` kept the value from before the edit, which belonged to a rollout that the host no longer held. An edit back to that value ended the drift, and left the host behind in a leaf without a source.
- Fix: Once a host loses a running rollout, the earlier value of its drift is the one that the write would have given it (`rebaseDrift`).
- Test: `TestEditToAValueThatARollbackHasWithdrawnIsDrift`
- Cost: None.
