# restore-reveals-declared-secret

Found by an independent tester (a model). After a restore, a viewer read a value whose key had been declared secret and pushed after the backup.

- Cause: the restored fleet.yaml lacks the declaration, and agents did not know that a value was secret.
- Fix: each permit reply names the secret keys. The agent stores that mark and reports it with the value, so drift and its adoption stay secret.
- Test: `TestValueStaysSecretAfterARestoreLosesItsDeclaration`
- Cost: two protocol fields. An agent of a6dcb8e keeps no mark; an upgraded one gets it with its next reply.
