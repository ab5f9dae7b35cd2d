# Agents write a corrected hand edit back, on all hosts at once

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. A rollout of `mode` is reverted. Later, someone edits `mode` to `broken` by hand, sees the drift, and corrects the file to `old`, the value in `fleet.yaml`.
- Got: within 1 s all 4 agents write `broken` back and reload, without a rollout, rehearsal, stage or budget. The drift is reported again.
- Cause: internal/push/rollout/hostconfig.go:237 stores the edit as the host's `Original`. The correction equals the agent's last write, so `isEdited` is false and `Original` stays `broken` (:242). Line 160 then counts the host as behind, and internal/push/rollout/reconcile.go:191 exempts a key without a source rollout from all budgets.
- Fix: A confirmed revert releases the key, and no key is written without a rollout.
- Test: TestCorrectedEditOfARevertedKeyStays.
