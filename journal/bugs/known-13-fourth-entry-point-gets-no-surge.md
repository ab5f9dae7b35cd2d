# known-13-fourth-entry-point-gets-no-surge

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: 10 replicas instead of 12 behind the fourth of four equal entry points.
- Got: All 50 pass as `modelled`.
- Cause: `max_fraction` limits `surge-entry-points` to three services, and their names break the tie: internal/rehearsal/scenario/builtin.yaml:112.
- Fix: `max_fraction` includes the services that tie with the last selected one.
- Test: TestServiceNamesDoNotDecideWhichEntryPointsGetASurge.
