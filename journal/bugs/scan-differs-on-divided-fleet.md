# scan-differs-on-divided-fleet

- Found by: a tester of the core (a model).
- Symptom: A complete scan had other findings on workers that divide the fleet.
- Cause: Their controls keep no log, and without one the engine ignores a probe's scope.
- Fix: A scoped probe takes its base from `loadBoundary`, which always has a log. Not examined: the exact probes found four loops that scoped ones miss.
- Test: `TestAProbeKeepsItsScopeWithoutAStoredLog`.
- Cost: A scan on such a worker keeps the log of one run of the whole fleet.
