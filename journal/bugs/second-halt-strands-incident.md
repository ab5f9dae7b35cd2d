# second-halt-strands-incident

- Found by: a tester of the operator's tools (a model), at 47b591d7.
- Symptom: A second fleet-wide halt stopped an incident. `--incident --supersede` of the same change was refused as a repetition, so only `resume --all` was left.
- Cause: The admission allowed that only over a rollout that is no incident.
- Fix: It also allows it over an incident that a halt stops.
- Test: `TestAnIncidentThatALaterHaltStopsIsStartedAgain`
- Cost: None.
