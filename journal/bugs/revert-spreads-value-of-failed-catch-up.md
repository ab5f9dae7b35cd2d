# revert-spreads-value-of-failed-catch-up

- Found by: an independent tester (a model).
- Symptom: the revert of a later rollout gave the value of a failed catch-up to all hosts that had waited for it.
- Cause: a revert restored a host's previous value only while the missed rollout was halted.
- Fix: it also does if the host was waiting for a catch-up stage, or that catch-up had failed, when the value was overwritten. The host then catches up within the budget.
- Cost: such a host reloads once more.
- Test: `TestRevertLeavesAWaitingHostToItsCatchUp`.
