# inherited-harm-excuses-callers

- Found by: a developer (a model), by reading `isInheritedHarm`.
- Symptom: A step of a callee needed no approval for its caller's harm, once earlier pushes had taken that beyond two margins.
- Cause: Only the services that a change loads were excepted. But a slow reply fails in the caller alone, so the callee's own checks do not bound it.
- Fix: A direct caller is no bystander. Indirect callers get their errors through a direct one.
- Test: `TestAChangeNeedsNoApprovalOfHarmThatItOnlyInherits`, with given pair results.
- Cost: More approvals on a fleet with such harm. The aged benchmark was not rerun.
