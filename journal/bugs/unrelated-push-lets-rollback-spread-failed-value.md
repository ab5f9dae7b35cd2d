# unrelated-push-lets-rollback-spread-failed-value

Found by an independent tester (a model). As in [revert-spreads-value-of-failed-catch-up](revert-spreads-value-of-failed-catch-up.md), a rollback gave the waiting hosts the value of a failed catch-up, if any other rollout had reached them first.

- Cause: that rollout expired their saved values, whatever the state of the catch-up.
- Fix: the saved value still applies while the catch-up stays failed, as under a halt.
- Cost: if the other rollout depends on the failed value, such a host gets a combination that no rehearsal had. `twin rollout resume` before the rollback selects the committed value instead.
- Test: `TestRollbackAfterAnotherPushDoesNotSpreadTheValueOfAFailedCatchUp`
