# own-repair-timeout-must-be-a-duration

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: A controller declares `repair.startup_timeout` in seconds. After the upgrade, its `fleet.yaml`, its export and its changes were refused.
- Cause: Only [the declaration](upgraded-repair-rollout-stalls-catch-up.md) was exempt from the built-in key's type.
- Fix: The parser passes a number on, and the resolver refuses it unless a controller declares the key.
- Test: `TestRepairTimeoutIsANumberOnlyIfAControllerDeclaresIt`.
