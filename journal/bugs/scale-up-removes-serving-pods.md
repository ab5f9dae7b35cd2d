# scale-up-removes-serving-pods

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: A scale-up from 40 to 41 deleted 8 ready pods while a stage was starting.
- Cause: Kubernetes takes all pods beyond `maxSurge` from the largest ReplicaSet at any scaling event.
- Fix: The same rule sets both sizes. While no controller runs, the admission policy refuses a scaling event that shrinks the old ReplicaSet by more than it asks for.
- Test: `TestStagesUnderDisturbances/scaling`, `TestSizesKeepTheCapacityAndThePermits`.
- Cost: Such a scaling event waits for the controller.
