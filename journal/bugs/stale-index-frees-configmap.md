# stale-index-frees-configmap

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: Just after an outage of the API server, a ConfigMap in use could be edited without a review.
- Cause: The index answered while its watch was broken.
- Fix: Unless a kind's watch has been open for 10 s, the webhook lists the namespace's workloads of that kind.
- Test: `TestReadersAreCurrentWhileTheWatchIsBroken`.
- Cost: A list for each request in those periods, and always one of Rollouts in a cluster without Argo.
