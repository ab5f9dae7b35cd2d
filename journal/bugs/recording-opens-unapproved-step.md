# recording-opens-unapproved-step

- Found by: a tester of the Kubernetes fixes (a model).
- Got: The first step of an unapproved review was refused, and then allowed after the next recording.
- Cause: The step read a summary that omits unverified keys until the change is rehearsed on the newest recording.
- Fix: The first step makes the checks of an admission. While the gate rehearses on a newer recording, it is allowed only if no risk lacks an approval, because Argo Rollouts does not ask again.
- Test: `TestTheFirstStepNeedsTheApprovalOfItsReview`.
- Cost: A first step is also refused if its change is known to fail on the newest recording, or while its envelope is fitted again.
