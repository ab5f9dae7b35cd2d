# old-disk-blocks-revert

- Found by: the promise check (a model), with real agents.
- Symptom: A host returns to an old image of its disk, with the config file and the agent's data. Every revert of an ended rollout of its service is then refused
  because of "a rollout after the restored backup", although the ledger was never restored.
- Cause: Drift in a key that the agent has written itself counted as the value of a lost rollout. It also arises when the host, and not the ledger, has lost time.
- Fix: `checkLostValues` applies only to a ledger that has lost commands. The host's values stay ordinary drift.
- Limit: After any restore the two cannot be told apart, so the refusal returns until the drift is corrected or adopted.
  That is the safe side, because a lost rollout may depend on the reverted one. Promise 3 states it.
- Tests: `TestHostWithAnOldDiskBlocksNoRevertWithoutARestore`, which fails on the old code, and `TestHostWithAnOldDiskBlocksARevertAfterARestoreUntilItsDriftEnds`.
