# restore-locks-out-operator

- Found by a reviewer (a model).
- Symptom: The operator token was rotated after a backup, and the old secret discarded. After the restore nobody could read the ledger or resume its halt.
- Cause: A restore has only the backup's tokens, and only an operator can create one.
- Fix: `twin backup restore --operator-token-file` adds one. The cluster ID covers it, so servers that were restored with different ones refuse each other instead of diverging.
- Rejected: taking the token of the client's config without a flag. That may be a proposer's, and differ between the servers.
- Tests: `TestRestoreOfABackupFromBeforeARotationAdmitsTheOperator`, `TestReplicasWithDifferentOperatorTokensFormNoCluster`.
