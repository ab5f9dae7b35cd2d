# failed-fix-locks-deployment

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: After a reversal beside an unready old pod, the crashing pod stayed, and every later template was refused.
- Cause: The update ended only without new pods, which Kubernetes keeps until all old ones are available.
- Fix: A reversal keeps a new pod only while it is available and needed. Once the rollout has ended, the record yields to the next update.
- Test: `TestStagesUnderDisturbances/outage`.
- Cost: None.
