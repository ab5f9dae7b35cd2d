# upgrade-revert-ignores-later-rollouts

- Found by: an independent tester (a model).
- Symptom: the revert of a controller upgrade ran without a rehearsal, although a later rollout depended on the new controller.
- Cause: the checks for later changes covered only the rollout's services, and an upgrade has none.
- Fix: for a rollout that changes the platform, they cover all services.
- Test: `TestRevertOfAnUpgradeNeedsVerdictsAfterARolloutOfAnyService`.
