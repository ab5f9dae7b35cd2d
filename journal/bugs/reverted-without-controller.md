# reverted-without-controller

- Found by: a tester of the controller (a model). Open; no fix was tried.
- Got: While the controller is down, a revert shows as `reverted` although an updated pod runs. The pod is reversed when the controller returns.
- Cause: The ledger cannot tell the replicas of an absent controller from removed ones.
- Test: `TestStages/last-pod/status`, an expected failure.
