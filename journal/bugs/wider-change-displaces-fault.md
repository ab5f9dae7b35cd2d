# wider-change-displaces-fault

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `repair.failure_threshold: 3000` in db, with a harmless boolean on 20 unconnected services.
- Got: All 50 pass with evidence `modelled`, and no note.
- Cause: `max_services` samples the services by the relative size of their edit. A boolean counts 10 and a positive number at most 9, so the fault omits db (internal/rehearsal/scenario/sample.go:26, internal/fleet/spec/difference.go:10). The key still counts as exercised (internal/rehearsal/verdict/analysis.go:155). `changed-load-ramp` samples only five.
- Fix: Services that the change exposes to the fault are sampled first. One that loses a protection and is still omitted is unverified.
- Test: TestHarmlessEditsOfOtherServicesNeverHideHarm.
