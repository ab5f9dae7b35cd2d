# migrated-revert-unsets-committed-value

Found by an independent tester (a model). After the revert of a rollout of bc927a7 whose value had been copied into fleet.yaml, rehearsals used twin's default, which no host had, and a harmful change passed.

- Cause: the revert corrected fleet.yaml to the rollout's old value, which bc927a7 had not recorded, so the key counted as unset.
- Fix: such a correction keeps fleet.yaml's value and makes it a required one, so every host that holds another has drift, and the gate refuses until an adoption or an edit of fleet.yaml. The migration to ledger version 3 repairs the corrections that a6dcb8e left.
- Test: `TestRevertOfAMigratedRolloutShowsACopiedValueAsDrift`
- Cost: one adoption after such a revert.
