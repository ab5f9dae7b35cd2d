# read-error-drops-aborted-value

- Found by: an independent tester (a model).
- Symptom: A briefly invalid file took a host out of an aborted rollout, so the revert of a later rollout gave it the wrong value.
- Cause: The fix of large-value-locks-out-agents took a value that a later rollout had overwritten for one that was never permitted.
- Fix: Only a host that has never reported the keys, and never confirmed, leaves.
- Test: `TestUnreadableFileKeepsAHostInAnAbortedRollout`.
