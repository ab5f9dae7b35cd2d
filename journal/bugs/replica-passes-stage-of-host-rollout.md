# replica-passes-stage-of-host-rollout

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: The first stage of a fleet-wide change took a replica, which ignores the key, and passed.
- Cause: The planner took replicas for hosts of every rollout.
- Fix: A replica is a candidate only of the rollout that is its disk ID.
- Test: `TestReplicaIsAHostOfItsOwnRolloutOnly`.
- Cost: A host whose name is its service, `~` and any suffix counts as a replica.
