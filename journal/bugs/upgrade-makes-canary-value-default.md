# upgrade-makes-canary-value-default

- Found by: a tester of restores and upgrades (a model).
- Symptom: After the upgrade from 0.4.0, new hosts got the canary's own `listen_address`.
- Cause: 0.4.0 knew a key only on the hosts that a stage had reached, and the others abstained.
- Fix: They count against every majority, and the path is host-specific.
- Test: `TestValueOfTheOnlyReachedHostIsNoDefault` of `internal/push/migration`.
- Cost: None.
