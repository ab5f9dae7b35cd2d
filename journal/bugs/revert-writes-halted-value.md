# A revert writes a halted rollout's value to hosts that never had it

- Found by an independent tester (a model).
- Trigger: A (budget 1) completes while 3 hosts are away, and is halted. They return and keep the old value. B sets the same key on all hosts, and is reverted.
- Got: all 3 get it from B's revert.
- Cause: internal/push/rollout/reconcile.go:152 checks only B's halts, and permits the committed value.
- Fix: The ledger saves the value that a stage overwrites on a host that missed an earlier rollout of the key. While that rollout is halted, a revert restores the saved value.
- Test: TestRevertGivesNoValueOfAMissedRollout.
- First attempt: restore the saved value also without a halt. New and reimaged hosts then fell back to their image's value in every revert.
