# halt-refused-during-reverse-catch-up

- Found by: an independent tester (a model).
- Symptom: `twin halt` of a reverted rollout was refused while its catch-up stages ran.
- Cause: The halt of any reverted rollout was recorded as cleared.
- Fix: In ledger version 3, the halt holds while the rollout catches up.
- Test: `TestHaltStopsAReverseCatchUp`.
- Cost: it takes effect once every server is upgraded.
