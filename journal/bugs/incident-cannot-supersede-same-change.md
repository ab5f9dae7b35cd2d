# incident-cannot-supersede-same-change

- Found by a tester of the live push (a model), at 605aee3b.
- Got: a fix that was under way could not be started again as an incident. 0.5.0 allowed it.
- Cause: the refusal of a supersede by the same change had no exception for an incident.
- Fix: an incident may supersede the same change unless that already is one. The check of the last bake still applies.
- Test: TestARunningChangeIsStartedAgainOnlyAsAnIncident.
- Cost: none.
