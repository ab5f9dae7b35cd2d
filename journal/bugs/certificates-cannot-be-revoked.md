# certificates-cannot-be-revoked (fixed)

Found by a reviewer (a model). A leaked certificate is valid until it expires.

Failed attempt: a listener refused a certificate once it had seen a newer one of the same subject. On real processes, the renewal of one worker locked out
the other, because the processes of a role share a name by default. After the server's restart, the old certificate worked again.

Only the operator knows that a key has leaked, and no input says so. Revocation needs a command, and a list that relays and agents get without a majority: a new feature.
The limit breaks no promise, because docs/reference/promises.md excludes someone with a cluster key. Replacing the authority has the same effect without an interruption, and closes the open connections.

Fix: `twin certificate revoke`; see [enrollment](../enrollment.md).

Tests: `TestARevocationEndsOnlyTheEarlierCertificatesThatItNames`, `TestARevokedWorkerOrRelayLosesItsConnectionsUntilItsRenewal`.
