# migrated-history-misattributes-interventions

Found by an independent tester (a model). After the upgrade from bc927a7, an abort was attributed to `twin`, and a revert had no event.

- Cause: the migration ignored the operator's name in the rollout's reason.
- Fix: the migration to version 3 fills in the actor and inserts the event. It shares the sequence number of its predecessor, so no published number changes and no webhook is sent.
- Test: `TestUpgradeNamesTheOperatorsOfMigratedInterventions`
- Cost: a page of the history can exceed `limit` by the events that share a number.
