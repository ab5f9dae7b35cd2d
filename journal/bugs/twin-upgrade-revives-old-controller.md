# twin-upgrade-revives-old-controller

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: After an upgrade from a6dcb8e, an old executable was in force, and a harmful change passed.
- Cause: a6dcb8e stored the correction of a reverted controller upgrade, but neither applied nor expired it. The fix made such corrections effective.
- Fix: The migration to ledger version 3 removes them, so the controller in force stays the same. Until then, upgraded servers skip them; at first they did not.
- Failed attempt: without a new revision of the committed config, the server kept using its cached copy.
- Test: TestUpgradePutsNoCorrectionOfAControllerInForce, TestControllerStaysInForceAfterAnUpgrade.
