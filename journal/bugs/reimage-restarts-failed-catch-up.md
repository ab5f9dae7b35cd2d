# reimage-restarts-failed-catch-up

- Found by: an independent tester (a model).
- Symptom: each reimage of the host that had failed a catch-up stage gave the failing value to another host.
- Cause: the reimaged host's report replaced its record, including `IsUnhealthy`.
- Fix: the record keeps `IsUnhealthy` (version 3), and while such hosts are candidates, a catch-up stage lists only them.
- Not covered: a host that disconnects again between its report and that stage does not hold the catch-up.
- Test: `TestFailedCatchUpRetriesOnlyItsReimagedHost`.
