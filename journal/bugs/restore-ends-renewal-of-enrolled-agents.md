# restore-ends-renewal-of-enrolled-agents

- Found by: a tester of restores and upgrades (a model).
- Symptom: An agent that enrolled after the backup could not renew, and lost its connection within 48 hours.
- Cause: A renewal needed an unexpired enrollment in the ledger.
- Fix: The agent sends its certificate. An unrevoked one of a known issuer that is later than the recorded one is renewed.
- Test: `TestAgentThatEnrolledAfterTheBackupConnectsAndRenews` of `test/gate`.
- Cost: An optional field in the enrollment request, which needs a relay of 0.6.0.
