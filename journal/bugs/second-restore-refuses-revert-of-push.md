# second-restore-refuses-revert-of-push

- Found by an independent tester (a model).
- Symptom: A backup from during a push over lost writes was restored. The revert of that push was refused, as if a later rollout had changed its key.
- Cause and fix: Those of [second-restore-reverts-repeated-push-too-far](second-restore-reverts-repeated-push-too-far.md).
- Test: `TestLostWriteThatPrecedesAPushIsNotItsOwnAfterASecondRestore`
