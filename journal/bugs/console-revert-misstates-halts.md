# console-revert-misstates-halts

- Found by: an independent tester (a model).
- Symptom: The dialog said that halts would not stop a revert, and a halt sent after it had opened did.
- Cause: Its text followed the rollout, while its request kept the earlier halts.
- Fix: The text is fixed with the request, and says that a later halt stops the rollback.
- Test: `TestRolloutPageKeepsSpacesAndWarnsOfLaterHalts` (browser).
