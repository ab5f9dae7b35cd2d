# edited-request-omits-injected-containers

- Found by: a developer (a model), as the rest of [injected-sidecar-inverts-target-edit](injected-sidecar-inverts-target-edit.md).
- Got: Halving a request of 400m and its limit, beside an injected proxy of 100m, left the simulated target unchanged. The real one rises by 20%, so the model had too many pods.
- Cause: The diff has only the manifests, and the autoscaler divides by the running pod's request.
- Fix: The import records the injected containers' request as `injected_cpu_request`, the diff multiplies it, and the target's factor is corrected where both meet. Making the edit opaque was rejected: the simulated autoscaler answers the envelope with more pods. Without `--manifests`, the fleet must state the key.
- Test: `TestEditedRequestCountsInjectedContainers`.
