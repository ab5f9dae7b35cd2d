# evicted-version-completes

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: A version whose pods were all evicted for their `emptyDir` completed.
- Cause: An ended pod counted as deleted, and its replacement as starting.
- Fix: An eviction for the pod's own usage fails its replica until the reversal, as does the deletion of a failing pod.
- Test: `TestStagesUnderDisturbances/added-pods`, `TestFailuresOutlastThePod`.
- Cost: The kubelet's message decides whose usage it was.
