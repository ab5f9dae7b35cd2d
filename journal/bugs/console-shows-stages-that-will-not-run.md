# console-shows-stages-that-will-not-run

- Found by: an independent tester (a model).
- Symptom: A rehearsal showed "100% (0.5 s)", and five stages of 1 s ran.
- Cause: The page showed the change's plan without the policy.
- Fix: It shows `coming_stages`, computed as for a running rollout.
- Test: `TestRehearsalPageShowsThePolicysStagesAndTheAcceptedScenarios` (browser).
