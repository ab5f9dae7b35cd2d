# console-hides-accepted-scenarios

- Found by: an independent tester (a model).
- Symptom: An approver did not see the scenarios of an `accept`.
- Cause: The page omitted the field.
- Fix: It shows them.
- Test: `TestRehearsalPageShowsThePolicysStagesAndTheAcceptedScenarios` (browser).
