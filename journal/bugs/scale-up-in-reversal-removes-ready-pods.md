# scale-up-in-reversal-removes-ready-pods

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: Without a controller, a scale-up from 16 to 17 during a reverse stage deleted 2 ready pods.
- Cause: The admission policy's scaling rule protected only the ReplicaSets whose pods are not held, and a reversal has none.
- Fix: The rule applies to every ReplicaSet of the Deployment.
- Test: `TestStagesUnderDisturbances/scaling`.
- Cost: Such a scaling event waits for the controller.
