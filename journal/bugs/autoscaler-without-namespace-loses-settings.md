# autoscaler-without-namespace-loses-settings

- Found by: an independent tester (a model), as a lead.
- Got: If only one of a Deployment and its autoscaler stated a namespace, `--manifests` lost the other's settings.
- Cause: An autoscaler's target was looked up by its exact namespace, so they were two workloads.
- Fix: It also joins the only workload of that name whose namespace may be its own.
- Test: `TestAutoscalerJoinsItsWorkloadIfOnlyOneStatesANamespace`.
