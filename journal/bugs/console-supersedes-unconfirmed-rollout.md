# console-supersedes-unconfirmed-rollout

- Found by: an independent tester (a model).
- Got: "Supersede and start" named one rollout, and aborted another that had started since.
- Cause: the request says only `supersede: true`.
- Fix: partial. A dialog keeps the text with which it opened, and the console reads the locks again before it sends the request.
  A rollout that starts while the gate handles that request is still aborted; preventing that needs the IDs in the ledger's command.
- Test: `TestSupersedeAbortsOnlyTheRolloutsOfItsConfirmation`.
