# upgrade-keeps-only-1000-reverts

- Found by: a developer (a model), as part of K6 and K114.
- Symptom: After the upgrade from 0.4.0, a rollout older than the last 1,000 could be neither reverted nor halted, although hosts still caught up with it.
- Cause: The migration converts only 1,000, because rollbacks wait for it.
- Fix: The revert of an omitted rollout converts it from the old tables, for its own services alone. That also serves ledgers which 0.5.0 has converted. From ledger version 5, a complete rollout of the old tables can be halted.
- Rejected: Converting all at the upgrade. Rollbacks would wait for a time that grows with the ledger's age.
- Tests: `TestOmittedRolloutCanBeHaltedAndReverted` of `internal/push/migration`. The odd seeds of `TestStoppedRandomHistoriesContinueAfterTheMigration` convert every ended rollout at its revert.
- Cost: Such a revert first reads all later rollouts of the old tables, outside the push's mutex.
