# upgrade-changes-webhook-id

Found by an independent tester (a model). An event that a6dcb8e had sent was sent again under another ID after the upgrade.

- Cause: the fix of webhook-ids-reused-after-restore added the time to every ID.
- Fix: events from before ledger version 3 keep the old form, except for a restore's halt.
- Test: `TestEventsOfVersion2KeepTheirWebhookID`
- Cost: none.
