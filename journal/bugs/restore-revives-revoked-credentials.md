# restore-revives-revoked-credentials

- Found by: a reader of the design (a model).
- Symptom: A restore brought back the tokens and certificates that were revoked after the backup.
- Cause: Only the ledger had the revoked tokens, and it never learned the revocations that relays keep.
- Fix: The servers sign the list of both. Each relay stores it, and returns it before it accepts another. The command `repeat_revocations` commits what the ledger lacks. A relay cannot forge the list.
- Test: `TestRevocationsAfterTheBackupOutlastItsRestore` of `test/gate`.
- Cost: One request of each relay for each revocation. A list whose signer has expired is ignored. See also revoked-token-works-after-restore.md.
