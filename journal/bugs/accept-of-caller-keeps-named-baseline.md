# accept-of-caller-keeps-named-baseline

- Found by: a tester of verdicts (a model).
- Symptom: After a caller's completed `accept` that named `web`, 0.02% more CPU of `web` failed with the accepted harm.
- Cause: Only a rollout's targets got a new baseline.
- Fix: Every service that the `accept` names gets one, with the calls of other callers' earlier pushes, even if it has no committed key. A revert removes it.
- Test: `TestAnAcceptMovesTheBaselineOfANamedServiceThatItDoesNotEdit`.
- Cost: One write of each named service's record at the completion.
