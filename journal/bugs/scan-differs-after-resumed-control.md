# scan-differs-after-resumed-control

- Found by: a tester of the core (a model).
- Symptom: A complete scan had other findings after a worker was killed during prewarming.
- Cause: The resumed control was cached without a log, so probes lost their scope as in scan-differs-on-divided-fleet.
- Fix: `loadBoundary` executes that control again, and now caches the result.
- Test: `TestAProbeKeepsItsScopeWithoutAStoredLog`.
- Cost: One more run of that control.
