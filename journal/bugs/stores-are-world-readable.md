# stores-are-world-readable

Found by an independent tester (a model). After a restore into an existing directory with mode 0755, every local user could read the ledger's secret values. The same held for any server or agent with such a data directory.

- Cause: only a data directory that twin created was private. Pebble creates its own with mode 0755.
- Fix: each start gives the directories `ledger` and `state` the mode 0700.
- Test: `TestStoresWithSecretsArePrivateInAPublicDataDirectory`
