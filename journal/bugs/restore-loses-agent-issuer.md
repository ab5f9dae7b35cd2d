# restore-loses-agent-issuer

- Found by: a tester of restores and upgrades (a model).
- Symptom: After a restore and a restart of the relays, no halt reached any enrolled agent.
- Cause: The issuer was created with the first enrollment token, after the backup.
- Fix: A backup first creates the issuer. An agent whose issuer the relays keep refusing enrolls again with its token.
- Test: `TestAgentThatEnrolledAfterTheBackupConnectsAndRenews` and `TestAgentEnrollsAgainIfTheBackupAndTheRelaysLackItsIssuer` of `test/gate`.
- Cost: Every backup of a running cluster has an issuer's key, also if no agent enrolls.
