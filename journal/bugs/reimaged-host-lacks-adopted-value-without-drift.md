# reimaged-host-lacks-adopted-value-without-drift

- Found by an independent tester (a model), in the unreleased fix of [adopted-value-returns-as-drift](adopted-value-returns-as-drift.md).
- Symptom: A reimaged host had the value of `fleet.yaml` instead of an adopted one of a lost rollout. It had no drift, and no rollout could catch it up.
- Cause: Any own value that `fleet.yaml` states ended drift.
- Fix: It does so only if a rollout has the key, whose catch-up then gives the host its value.
- Test: `TestReimagedHostThatLacksAnAdoptedLostWriteHasDrift`
