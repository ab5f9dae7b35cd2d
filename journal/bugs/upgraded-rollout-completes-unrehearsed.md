# upgraded-rollout-completes-unrehearsed

- Found by an independent tester (a model), as a lead.
- Symptom: A rollout in its last stage at the upgrade completed without a rehearsal, also if the gate had halted it or the committed config had changed.
- Cause: Only ledger version 3 records those causes.
- Fix: The migration marks every rollout under way.
- Test: `TestRolloutThatSpansTheUpgradeRehearsesItsCompletion`.
