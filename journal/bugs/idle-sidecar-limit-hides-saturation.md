# idle-sidecar-limit-hides-saturation

- Found by: an independent tester (a model).
- Got: An application at 0.8 of its CPU limit was recorded at 0.27 beside an idle proxy, and 1.3 times its CPU passed.
- Cause: The import divided the pod's use by the sum of its limits, but Kubernetes enforces each container's.
- Fix: A pod's capacity is the total use at which its first container reaches its limit, from the containers' mean uses. Cost: a sidecar that is constantly near its own limit makes the pod look busy.
- Test: `TestKubernetesPresetIdentifiesWorkloadsAndTheirLimits`.
