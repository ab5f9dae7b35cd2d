# small-workload-lacks-spares

- Found by a tester, with synthetic series in a real Prometheus. Fixed.
- Got: Beside a workload whose pods request 6 cores, one of 0.1 cores has room for 57 more pods, and the fleet has no spare. A workload on a tainted pool of its own lacks spares too.
- Cause: The model had one pool of spares, each a pod of the mean request.
- Fix: The import divides the mean pod into several spares, and each service's hosts occupy `pod.spares_per_pod` of them. A workload with no further room keeps that of whole mean pods.
  More spares of one size were rejected: the large workload would replace lost hosts with pods that fit nowhere.
- Limits: Workloads of separate pools still compete for these spares. A workload without a CPU request gets none, because nothing shows how much CPU the nodes have left for it; the import warns.
- Tests: TestSmallWorkloadHasSparesBesideALargeOne, TestHostOccupiesTheSparesOfItsService.
