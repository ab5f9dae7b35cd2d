# added-calls-rely-on-assumed-autoscaler

- Found by: a tester of verdicts (a model).
- Symptom: More calls passed plainly only because twin assumed that the callee has an autoscaler.
- Cause: Four checks of the evidence each had a loop over direct callees, and that of assumed settings had none.
- Fix: All read `listLoadedCallees`. Added load counts like a higher `cpu_cost`, at any depth, from 1/32.
- Test: `TestAddedCallsDoNotRelyOnTheAssumedAutoscalerOfAnyCallee`.
- Cost: Such changes need an approval until the fleet states the settings.
