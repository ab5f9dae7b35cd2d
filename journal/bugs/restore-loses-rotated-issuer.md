# restore-loses-rotated-issuer

- Found by: a tester of restores and upgrades (a model), as a lead.
- Symptom: After a restore and a restart of the relays, no halt reached the agents of an issuer that was created after the backup, until each got a new token.
- Cause: Only the ledger and the relays' memory had that issuer.
- Fix: The relays' archive has each issuer's certificate. The restored ledger verifies with it, and renews under a new issuer.
- Test: `TestAgentOfAnIssuerThatWasRotatedAfterTheBackupNeedsNoToken` of `test/gate`.
- Cost: About 1 KB of the archive for each issuer.
