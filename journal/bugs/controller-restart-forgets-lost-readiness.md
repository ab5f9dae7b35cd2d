# controller-restart-forgets-lost-readiness

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: A pod that lost its readiness just before a restart of the controller counted as starting for ever.
- Cause: Only memory had that it had been ready.
- Fix: The record has each updated replica's pod and its history. The times of the pod's conditions show a readiness that no controller saw.
- Test: `TestFailuresOutlastThePod`.
- Cost: About 60 bytes of the record for each updated pod, and a write for each change of readiness.
