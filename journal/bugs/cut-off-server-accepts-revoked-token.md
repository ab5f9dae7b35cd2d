# cut-off-server-accepts-revoked-token (open)

Found by a reviewer (a model). A server that missed a revocation accepts the token for halts, status and metrics.

Failed attempt: halts checked their token with a linearizable read. The revoked token was refused, and so was a valid one: without a majority, its halt reached
no agent (`TestHaltWithoutAMajoritySurvivesInTheAgentsAlone`, `TestRecoveringServerBroadcastsAuthorizedHalt`).

No fix is possible while halts work without a majority. Take a server that reaches no other, and two histories: in one the others have
crashed, and in the other they have revoked the token. Its disk and its messages are equal in both. It must broadcast the halt in the first,
so it does in the second. A lease would only refuse both. A token's expiry needs no message, so `--validity` bounds the exposure.

Test: `TestServerThatMissedARevocationRefusesTheTokensHalt`, an expected failure.
