# revert-restores-expired-correction

- Found by: an independent tester (a model).
- Symptom: after two pushes and reverts of one key, a `fleet.yaml` that stated the first value was overridden, and the hosts with it had drift.
- Cause: the second rollout held the first revert's correction among its replaced settings, where no recording expired it.
- Fix: after a revert, the server expires the restored corrections that a recording since the rollout's start has outdated. That is a second
  ledger entry; if the server fails between the two, the correction lasts until the next recording with another value.
- Test: `TestRevertRestoresNoExpiredCorrection`.
