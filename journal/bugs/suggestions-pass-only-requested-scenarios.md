# suggestions-pass-only-requested-scenarios

- Found by: an independent tester (a model).
- Symptom: An alternative to a rehearsal of one scenario was said to pass every scenario, and failed 22 of 50.
- Cause: The search used the scenarios of the failed rehearsal.
- Fix: It also uses those of the policy.
- Test: `TestAlternativesToAPartialRehearsalPassEveryScenario` (browser).
