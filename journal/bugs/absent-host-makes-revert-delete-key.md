# absent-host-makes-revert-delete-key

- Found by: a tester of the push's fixes (a model), at 0aa80a83. It was a regression of [one-connected-host-sets-default](one-connected-host-sets-default.md).
- Symptom: One of two hosts was down at a key's first start. Every later revert deleted the key on new hosts whose images had the pushed value.
- Cause: The key stayed without a default, although the absent host then reported the same value.
- Fix: The start of a rollback repeats the vote on a provisional key, with the hosts' own values. A host that joined the rollout without one has no vote.
- Test: `TestLateVotesGiveAKeyItsDefault` and `TestLaterRevertCountsTheHostsThatReturnedAfterTheFirst`
- Cost: Until a revert, or while the hosts stay away, the key has no default.
