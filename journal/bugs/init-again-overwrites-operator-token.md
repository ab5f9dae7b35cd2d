# init-again-overwrites-operator-token

Found by an independent tester (a model). A second `twin init` overwrote client.yaml.

- Cause: only `authority` marked a directory as a cluster.
- Fix: any output of the initialization marks it.
- Test: `TestInitializeRefusesAnyFileOfACluster`
- Cost: none.
