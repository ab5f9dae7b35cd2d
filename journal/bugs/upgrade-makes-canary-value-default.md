# upgrade-makes-canary-value-default

- Found by: a tester of restores and upgrades (a model).
- Symptom: After the upgrade from 0.4.0, new hosts got the canary's own `listen_address`.
- Cause: 0.4.0 knew a key only on the hosts that a stage had reached, and the others abstained.
- Fix: They count against every majority, and the path is host-specific. For a ledger that 0.5.0 has converted, the leader repeats the conversion in memory, and `RepairHostSpecificPaths` adds the missing paths.
  A host that was rewritten meanwhile shows drift from its image's value. Removing the wrong default would refuse the reverts of the key's rollouts, so `Service.WrongDefaults` keeps it from the images that lack the key.
- Test: `TestValueOfTheOnlyReachedHostIsNoDefault` of `internal/push/migration`, and `TestRepairOfAWrongDefaultShowsRewrittenHostsAndSparesNewOnes` of `test/pushsim`.
- Cost: One more conversion in the background, for each ledger with rollouts of 0.4.0 or earlier.
