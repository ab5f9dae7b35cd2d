# scale-down-reverses-harmless-update

- Found by a tester of Kubernetes, on the real control plane. A regression that no release has. Fixed.
- Got: The autoscaler removed the last old pod during a bake, and a harmless update was reversed for a `cpu_cost` of 1.63.
- Cause: Updated replicas kept reporting their CPU against the baseline, with no old pod to cancel the change of the load per pod.
- Fix: No replica reports CPU unless a ready pod of the old template has a reading, as the manual says.
- Test: `TestCPUNeedsAPodOfTheOldTemplate`.
- Cost: The CPU of a stage that replaces the last old pod is not measured, so neither is that of a Deployment with one pod.
