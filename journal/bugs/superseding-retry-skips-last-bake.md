# superseding-retry-skips-last-bake

- Found by: a tester of rollouts (a model).
- Symptom: A repeated `twin rollout start --supersede` during the last bake completed at once, without a stage.
- Cause: A rollout whose hosts all have its values needs no stage, also if it has just aborted their bake.
- Fix: Admission refuses the same change, and the start refuses any change that would end an undecided stage and have no host to write.
- Test: the case of this name in `TestRulesOfUnrehearsedValues` of `test/pushsim`.
- Cost: None.
