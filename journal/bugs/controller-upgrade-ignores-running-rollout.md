# controller-upgrade-ignores-running-rollout

- Found by: an independent tester (a model).
- Symptom: a controller upgrade completed although it fails with a value that all hosts held in another rollout's last bake.
- Cause: a start is rehearsed on the committed config, and only stages on the mix. An upgrade has no stage.
- Fix: the completion of a rollout that replaces a controller is rehearsed on the mix (version 3).
- Test: `TestCompletionOfAControllerUpgradeNeedsVerdicts`.
