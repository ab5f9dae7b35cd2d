# relabeled-namespace-churns-pods

- Found by a tester of Kubernetes, on the real control plane. Fixed. Release 0.5.0 did not have it.
- Got: After the namespace's label changed from `stage` to `enforce` during an update, 81 pods started in 20 s for 9 replicas.
- Cause: The mutating webhook no longer selected the namespace, so Kubernetes and the controller both set the sizes of the ReplicaSets.
- Fix: The controller abandons an update whose namespace lacks `twin-gate=stage`, and aborts its rollout. A reversal first restores its template.
- Test: `TestUpdateSetsSizesOnlyInStagedNamespace`.
- Cost: One more request per reconciliation, and the permission to get namespaces. Kubernetes finishes such an update by the Deployment's own strategy, even a halted one.
