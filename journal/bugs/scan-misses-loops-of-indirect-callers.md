# scan-misses-loops-of-indirect-callers

- Found by: a tester of the core (a model), as a lead of [scan-differs-on-divided-fleet](scan-differs-on-divided-fleet.md).
- Symptom: Exact probes found loops of four services that a scan missed. That recurs with the same generator seed and 600 hosts.
- Cause: Only faults of `auth-store` start them, and three of the four call it through the fourth. A probe executed only direct callers.
- Fix: It also executes up to 32 hard callers of those. The probes of `auth-store` then have the candidates of exact ones.
- Wrong guess: I first added only the callers that retry without a budget. But the callee models their retries, so they need not execute.
- Failed attempt: With indirect callers that the service also depends on, `TestScanKeepsALoopThatBringsDownItsOwnDependency` lost its loop. Those stay out.
- Test: `TestAProbeFindsTheLoopOfAnIndirectCaller`.
- Cost: Up to 32 more services in a probe. Not timed; probes took 18 of a scan's 293 s. Callers at a greater distance are still omitted.
