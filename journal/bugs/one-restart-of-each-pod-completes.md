# one-restart-of-each-pod-completes

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: Every new pod restarted once, and the rollout completed.
- Cause: The judge applied the rule of hosts, which needs two restarts.
- Fix: A restart of an updated pod fails its replica until the reversal.
- Test: `TestFailuresOutlastThePod`.
- Cost: A version whose containers restart once at every start is reversed.
