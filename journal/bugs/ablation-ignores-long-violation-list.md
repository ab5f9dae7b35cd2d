# ablation-ignores-long-violation-list

- Found as a lead by an independent tester (a model), at a6dcb8e, and confirmed by the test.
- Got: `twin explain` says that a failure remains whenever over 20 violations exist without a controller.
- Cause: The ablation's verdict listed only 20, so it could not rule out the original ones.
- Fix: An ablation compares all of its violations.
- Test: TestAblationComparesAllOfManyViolations.
