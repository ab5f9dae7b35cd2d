# known-3-harm-to-all-services-passes

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `crash_after: 24h` on all of 1,000 equal, unconnected services.
- Got: All 50 pass as `modelled`, although the first pair of `aged-hosts` has 1,305 violations.
- Cause: Breadth counts worse subjects as chance, so the more services a change harms, the sooner each is cleared: internal/rehearsal/verdict/sequential.go:55-61.
- Fix: In a deployed scenario, worse subjects count as chance only as far as better ones balance them.
- Test: TestHarmToAnyNumberOfEqualServicesFails.
