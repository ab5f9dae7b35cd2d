# recovered-catch-up-waits-for-unrelated-rollout

Found by an independent tester (a model). The host of a failed, merged catch-up had recovered. The catch-up still waited for a rollout of another key, which waited for the budget that the hosts behind used up.

- Cause: the fix of [fix-spreads-value-of-failed-catch-up](fix-spreads-value-of-failed-catch-up.md) assumed that any rollout of the service may overwrite a merged rollout's keys.
- Fix: the planner gets those keys, and compares them.
- Test: `TestRecoveredMergedCatchUpWaitsOnlyForRolloutsOfItsKeys`
