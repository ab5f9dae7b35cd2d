# revoked-token-works-after-restore

- Found by: a developer (a model), as the remainder of restore-revives-revoked-credentials.md (K67).
- Symptom: A token that was revoked after a backup worked from the restore until the first relay connected. The backup's last operator token stayed valid for good.
- Cause: The restored server learns the later revocations from the relays, and answered requests before that. Revoking that operator token would have left none.
- Fix: The ledger records that a relay keeps its archive. The restore of such a backup refuses the backup's tokens and all enrollments until a relay has returned the archive, or an operator has cleared the restore's halt.
  Status, metrics and halts stay open, as on a server that is cut off. The archive also has the hashes of the valid operator tokens, which replace a revoked last one.
- Rejected: Admitting operators meanwhile, because a leaked operator token could create another. A timeout, because the relays may be down for longer.
- Tests: `TestTokenThatWasRevokedAfterTheBackupIsRefusedBeforeARelayConnects`, which was an expected failure, and `TestNewOperatorTokenOfARestoreNeedsNoRelay` of `test/gate`.
- Cost: The first requests after a restore wait about 3 s, of which 2 s let the other relays answer. A restore without a relay needs `--operator-token-file`. Ledger version 5 has the command `confirm_archive`.
- Limits: restore-without-relays-accepts-revoked-token.md.
