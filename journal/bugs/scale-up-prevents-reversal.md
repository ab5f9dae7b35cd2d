# scale-up-prevents-reversal

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: After a scale-up from 8 to 24, the rollout completed at 13 pods, and the crashes of the rest reversed nothing.
- Cause: A rollout does not wait for hosts that joined after its first stage.
- Fix: It requires all of its own replicas, and does not complete while none is connected.
- Test: `TestStagesUnderDisturbances/added-pods`.
- Cost: A steadily growing workload takes more stages.
