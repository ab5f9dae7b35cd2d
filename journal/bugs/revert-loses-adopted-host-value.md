# revert-loses-adopted-host-value

- Found by: an independent tester (a model).
- Symptom: The revert of a completed rollout gave a host the committed value instead of its adopted one.
- Cause: Completion deleted covered layers without saving them.
- Fix: Ledger version 3 saves covered adopted layers in the rollout's edit, and a revert restores them. Layers of aborted rollouts, and those deleted before version 3, are not restored.
- Test: `TestRevertRestoresAdoptedHostValues`.
- Cost: it takes effect once every server is upgraded.
