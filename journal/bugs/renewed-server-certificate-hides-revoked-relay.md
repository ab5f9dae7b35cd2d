# renewed-server-certificate-hides-revoked-relay

- Found by a tester of access control (a model), at 60fe4f96.
- Got: agents ignored the list of revoked relays once its signer's replaced certificate had expired.
- Cause: a server signed the list only when the revocations changed.
- Fix: it also signs when its own certificate changes.
- Test: TestRevocationsOutlastARestartAndTheirSigner.
- Cost: one `stat` a second on each server.
