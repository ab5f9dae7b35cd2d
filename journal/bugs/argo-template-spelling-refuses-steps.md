# argo-template-spelling-refuses-steps

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: A Rollout with `cpu: 1` had every step refused.
- Cause: Its template kept the manifest's spellings, unlike that of its ReplicaSet.
- Fix: It is decoded as a pod template.
- Test: `TestRolloutHasTheSpellingOfItsReplicaSets`.
- Cost: A review of release 0.5.0 with such a spelling must be repeated.
