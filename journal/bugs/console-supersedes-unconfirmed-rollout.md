# console-supersedes-unconfirmed-rollout

- Found by: an independent tester (a model).
- Symptom: "Supersede and start" named one rollout, and aborted another that had started since.
- Cause: The request said only `supersede: true`.
- Fix: A dialog keeps the text with which it opened. The request names the rollouts in `supersede_only`, and the ledger's command refuses to abort any other.
- Test: `TestSupersedeAbortsOnlyTheRolloutsOfItsConfirmation` (browser).
- Attempts: Reading the locks again in the console left a race with a rollout that starts while the gate rehearses.
