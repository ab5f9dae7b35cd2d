# second-restore-revives-revoked-token

- Found by: a tester who checked a record of requests (a model).
- Symptom: After the restore of an older backup and then of a newer one, a revoked token that only the newer one has was valid for good.
- Cause: The first ledger ignored the ID that it did not know, and the relays replaced their archive with its own.
- Fix: The ledger keeps such IDs, and they stay in the archive.
- Test: `TestRevocationOutlastsTheRestoreOfABackupThatLacksItsToken` of `test/gate`.
- Cost: One record for each such token, for good.
