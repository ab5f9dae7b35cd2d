# revoked-token-works-after-restore (open)

- Found by: a developer (a model), as the remainder of restore-revives-revoked-credentials.md (K67).
- Symptom: A token that was revoked after a backup works from the restore until the first relay connects.
- Cause: The restored server learns the later revocations from the relays, and answers requests before that.
- No fix was attempted.
- Expected failure: `TestTokenThatWasRevokedAfterTheBackupIsRefusedBeforeARelayConnects` of `test/gate`.
