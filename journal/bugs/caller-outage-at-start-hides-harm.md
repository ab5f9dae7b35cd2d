# caller-outage-at-start-hides-harm

- Found by: a tester (a model) who ended outages by the incident guide.
- Symptom: A caller's outage at the start of a rollout excused as many errors in all stages.
- Cause: Its baseline stayed the rate before the first stage.
- Fix: A mean rate at the stage's start that is lower by 10 points, and by over `max_error_rate`, replaces it. While that rate is still a tenth, an excess waits instead of reversing. See [the two baselines](../outage-two-baselines.md).
- Test: `TestEndedOutageOfACallerExcusesNoLaterErrors`.
- Cost: Errors that replace the outage's own within one stage and then stay constant still pass.
