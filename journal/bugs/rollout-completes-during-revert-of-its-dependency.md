# rollout-completes-during-revert-of-its-dependency

- Found by an independent tester (a model).
- Symptom: A rollout completed during the revert of a value that it needs. All hosts ended with a failing config that nothing had rehearsed.
- Cause: Its stages passed while hosts still had that value, and only rollouts that are open at a revert's end are rechecked.
- Fix: During a revert, a forward stage must also pass without the reverting layers.
- Rejected: Making forward stages wait for reverts. One stuck revert would then stop other rollouts.
- Test: `TestStageMustPassWithoutTheValuesOfAnUnfinishedRevert`.
