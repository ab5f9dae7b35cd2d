# halted-stage-waits-for-unapplied-hosts

- Found by: a developer (a model), under load.
- Symptom: A stage that a halt had sealed waited the rehearsed restart time, once 187 s, for hosts that never applied.
- Cause: Each connected host without a confirmation counted as starting.
- Fix: In a sealed stage it does so only while it is unavailable, as it is during a reload.
- Test: `TestHaltedStageWaitsForNoRestartOfAHostThatNeverApplied`.
- Cost: None.
