# disconnected-controller-hides-drift

- Found by: a tester of rollouts (a model).
- Symptom: A start overwrote the drift of a restarting controller agent without an approval.
- Cause: Documents counted a host only if it was connected or recorded, and no recording lists a controller.
- Fix: `State.IsInFleet` is the one definition of the fleet. See [rule 1](../chosen-values.md).
- Test: the case of this name in `TestRulesOfVotes` of `test/pushsim`.
- Cost: The drift of a controller agent that was never retired needs an approval.
