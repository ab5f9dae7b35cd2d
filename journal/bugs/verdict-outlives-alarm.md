# verdict-outlives-alarm

- Found by: a review of [the keys of runs](../run-keys.md#alarms) (a model), by reading.
- Symptom: after a determinism alarm, another change's passing verdicts still started a rollout, although they might rest on the same wrong run.
- Cause: the alarm evicted the stored runs, and closed the gate only for its own change.
- Fix: the gate takes only verdicts that were executed, or confirmed, by a task that started after the latest alarm. A rehearsal executes the others again.
- Test: `TestVerdictsFromRunsBeforeAnAlarmOpenNoGateUntilTheyAreConfirmed`.
