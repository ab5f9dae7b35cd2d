# restore-without-relays-accepts-revoked-token (open)

- Found by: a developer (a model), as the remainder of revoked-token-works-after-restore.md.
- Symptom: A cluster without relays forgot the revocations since a backup for good. Now they are lost only until a worker connects. So are those since a backup of 0.5.0 or earlier, until a relay or a worker does.
- Cause: Only relays kept the archive, and such a backup does not record that anything does.
- Partial fix: Workers keep and return the archive too. It costs one request of each worker for each revocation.
- Rejected: Waiting for a worker. They often start with empty disks, so the first one's answer shows nothing, and a restored cluster without one would refuse every token.
- Test and expected failure: `TestWorkerReturnsTheRevocationsOfAClusterWithoutRelays` of `test/gate`.
