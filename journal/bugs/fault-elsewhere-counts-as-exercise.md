# fault-elsewhere-counts-as-exercise

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: Custom scenarios whose only `aged_hosts` fault selects web. The change is `crash_after: 7h` in db, which fails the built-in `aged-hosts`.
- Got: Pass with evidence `modelled`.
- Cause: A fault counts if it selects any host of the fleet: internal/rehearsal/verdict/analysis.go:155.
- Fix: A fault exercises a key only on the groups of hosts that it selects.
- Test: TestOnlyAFaultOnItsOwnServiceExercisesAKey.
