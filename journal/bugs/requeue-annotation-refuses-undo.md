# requeue-annotation-refuses-undo

- Found by a tester of Kubernetes, on the real control plane. A regression that no release has. Fixed.
- Got: After a complete staged update, the webhook refused a reviewed `kubectl rollout undo`.
- Cause: The controller requeued ReplicaSets by an annotation. kubectl copies those to the Deployment, where it was an edit that no review had.
- Fix: It requeues them by a label, which kubectl does not copy.
- Test: `TestRequeueAddsNoAnnotation`.
- Cost: None.
