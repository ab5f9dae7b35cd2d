# moved-host-never-catches-up

- Found by: an independent tester (a model).
- Symptom: A host that changed its service stayed behind after a reimage.
- Cause: Its record in the completed rollout kept the previous service.
- Fix: In ledger version 3, a report to an ended rollout refreshes the record's service and zone.
- Test: `TestCatchUpRecordFollowsAMovedHost`.
- Cost: it takes effect once every server is upgraded.
