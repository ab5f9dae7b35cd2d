# webhook-ids-reused-after-restore

- Found by: an independent tester (a model).
- Trigger: Back up, cause further history events, restore the backup, then halt.
- Got: The restore's fleet-wide halt and the next events reuse `event-2`, `event-3`, ... A receiver that follows the manual discards as many events as the restore lost.
- Cause: internal/cluster/server/webhook.go builds the ID from the sequence alone, which a restore rewinds.
- Fix: After a restore, an ID includes the event's time.
- Test: `TestOnlyEventsAfterARestoreMayRepeatASequenceNumber`.
- Attempts: Adding the time to every ID broke a tester's checker, which derived IDs from `twin history`.
