# revert-ignores-new-effect

- Found by an independent tester (a model).
- Trigger: After a rollout, `fleet.yaml` declares that its old value crashes the service. The rollout is reverted.
- Got: No rehearsal.
- Cause: The comparison of the two `fleet.yaml` files left out `keys`.
- Fix: It includes the effects of every key that the service has.
- Test: TestNewEffectIsADifferenceForTheServicesThatHaveItsKey.
