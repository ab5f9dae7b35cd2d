# known-25

Found by a developer (a model), in the documents and the code.

- **A failed catch-up stage stops the catch-up. It breaks no promise:** docs/reference/stages.md promises that stop. Two bugs near it are fixed: see
  catch-up-reload-is-not-retried.md and failed-catch-up-continues.md.
- **A rollout whose key becomes opaque gets no further stage. It breaks no promise.** Its verdicts no longer describe the key, and promise 3 forbids a stage
  without verdicts. The rollout names the key, can be reverted, and continues once the key is declared again. Test: `TestRolloutNamesAKeyThatHasBecomeOpaque`.
- **A service that can spare no host waits without a deadline. It breaks no promise.** A stage would exceed `max_service_percent`, and no document
  gives a rollout a deadline. Hosts that are down still get the value. Test: `TestUnavailableHostsUseUpTheirServicesBudget`.
