# up-without-authority-replaces-credentials

Found by an independent tester (a model). `twin up` replaced all credentials while the authority was offline.

- Cause: only `authority` marked a directory as a cluster.
- Fix: any output of the initialization marks it.
- Test: `TestInitializeRefusesAnyFileOfACluster`
- Cost: none.
