# config-omits-values-before-ledger-upgrade

Found by an independent tester (a model). With a new leader and a server of bc927a7, `twin config show` omitted the pushed values.

- Cause: only the migration to ledger version 2 computes the committed config, and readers took its absence for an empty one.
- Fix: a read of the current config migrates the ledger first, or is refused with the name of the server to upgrade.
- Test: `TestCommittedConfigIsRefusedUntilRolloutsOfVersion1AreMigrated`, and `TestConfigOmitsNoValueWhileServersDifferInARollingUpgrade` with `scripts/check-upgrade bc927a7`
- Cost: if bc927a7 or 57d3dfd has stored a rollout, the config and the service pages are unavailable until all servers are upgraded.
