# catch-up-lists-replica

- Found by: a developer (a model), as a lead. Reproduced in the push simulator.
- Symptom: After a host rollout in a service that also had Kubernetes replicas, its catch-up listed a replica, which ignores the key and so passed without evidence.
  The revert of that rollout also withdrew the replica's new template.
- Cause: Only forward stages excluded the replicas of other rollouts.
- Fix: A replica takes a write that leaves its template at once, outside any stage, and such a rollback withdraws nothing else (`ignoresWrite`).
- Tests: `TestReplicaIsAHostOfItsOwnRolloutOnly` and `TestRevertOfAHostRolloutKeepsTheTemplateOfAReplica` of `test/pushsim`. Cost: none.
