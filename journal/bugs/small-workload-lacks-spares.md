# small-workload-lacks-spares

- Found by a tester, with synthetic series in a real Prometheus. Open.
- Got: Beside a workload whose pods request 6 cores, one of 0.1 cores has room for 57 more pods, and the fleet has no spare. Its rehearsals cannot grow it.
  A workload on a tainted pool of its own, and a fleet without CPU requests, lack spares too.
- Cause: The model has one pool of spares, each a pod of the mean request.
- Not fixed: More spares would let the large workload replace lost hosts with pods that fit nowhere. A fix needs a host limit for each service in the model. The import warns, and `--spare-percent` adds spares.
- Test: TestSmallWorkloadHasSparesBesideALargeOne, an expected failure.
