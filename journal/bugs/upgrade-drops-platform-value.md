# upgrade-drops-platform-value

Found by an independent tester (a model). A `platform.*` value that bc927a7 had pushed was missing from the committed config after the upgrade.

- Cause: the migration to version 2 gave the values to the services only.
- Fix: the migration to version 3 copies them from a service's edit to the platform, below any later rollout or adoption of the key. The first migration stays as it is, because a6dcb8e's logs contain it.
- Test: `TestUpgradeGivesMigratedPlatformValuesToThePlatform`
- Cost: none.
