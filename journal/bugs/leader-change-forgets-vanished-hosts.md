# leader-change-forgets-vanished-hosts

- Found by an independent tester (a model), in the unreleased fix of [restart-before-recording-of-scale-down-reverses-rollout](restart-before-recording-of-scale-down-reverses-rollout.md).
- Symptom: All hosts of the first stage died during the second, one other host shut down, and the server restarted. The rollout completed.
- Cause: A new leader takes losses that it has not seen for shutdowns. What its predecessor saw reached the ledger only with the next stage.
- Fix: Every checkpoint has the abrupt losses to carry so far, and a new leader carries at least those.
- Limit: Losses after the last checkpoint, which is at most 5 s before the leader fails, can still pass for shutdowns if a host of the comparison group is missing too.
- Test: TestNewLeaderCarriesTheAbruptLossesThatItsPredecessorSaw.
