# injected-sidecar-inverts-target-edit

- Found by: an independent tester (a model).
- Got: With an injected proxy, lowering the target from 70% to 30% was rehearsed as `0.14 -> 0.15`.
- Cause: The diff set a fraction of the file's limits, and the import one of the running pod's.
- Fix: An existing target is always multiplied. A new one is an estimate, so its field is also opaque. [A later fix](edited-request-omits-injected-containers.md) covers edited requests.
- Test: `TestDiffMultipliesTheTargetOfAnyAutoscaler`.
