# revert-under-halt-skips-interrupted-reload

- Found by: an independent tester (a model).
- Symptom: A halt deferred the interrupted reload of a revert, even after the operator had repeated the revert under that halt.
- Cause: The agent compared the halt with the permit from before it.
- Fix: Replies list the halts that reverts have overridden, and such a host asks every 5 s.
- Test: `TestInterruptedRevertReloadsOnceItsRevertOverridesTheHalt`.
