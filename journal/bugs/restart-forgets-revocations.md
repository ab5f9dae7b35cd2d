# restart-forgets-revocations

- Found by a review of the code (a model), at 60fe4f96.
- Got: a restarted relay, worker or agent accepted revoked certificates until it reached a server (K66).
- Cause: revocations were held in memory only.
- Fix: each stores them in `revocations.json` in its data directory. Issuers are not stored, so a reused directory trusts no other cluster.
- Test: TestRevocationsOutlastARestartAndTheirSigner.
- Cost: a relay now writes one file. The CLI and browsers still learn no revocation.
