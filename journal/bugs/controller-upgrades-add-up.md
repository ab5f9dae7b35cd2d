# controller-upgrades-add-up

- Found by: a tester of verdicts (a model).
- Symptom: A series of upgrades made an autoscaler ever slower, and each passed.
- Cause: The references kept the upgraded controllers.
- Fix: The baseline has the controllers of `fleet.yaml`.
- Test: `TestTheBaselineHasTheControllersBeforeEveryUpgrade`.
- Cost: Reference runs after an upgrade.
