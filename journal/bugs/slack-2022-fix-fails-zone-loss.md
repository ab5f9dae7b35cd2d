# slack-2022-fix-fails-zone-loss (open)

- Found by a model that audited the tests; see weak-test-45.
- Got: Planted in a generated fleet, the example's fix, which has stages of 10%, fails `push-during-zone-loss`.
- Attempts: Without an envelope it fails alike, so the restarts are the cause. It is no accident either: the oracle finds 24 margins of `recovery`, with a standard error of 4.
  Stages of one host pass that scenario.
- So the verdict is right about the model. To pass the fix, an inert push would have to excuse a collapse that lasts, as that of the incident itself does.
- Expected failure: TestBuiltInScenariosCatchPlantedChanges.
- Attempt with fitting: Without its `rollout`, the fix gets stages of 5% and passes, but needs an approval for 2.7 margins in that scenario. On the example's own fleet, stages of one host still collapse in 5 of 32 pairs.
  So no stages remove the harm, and the example keeps its fix.
