# workloads-of-several-kinds-merged

- Found by: an independent tester (a model), as a lead.
- Got: A Deployment and a StatefulSet of one name were one service. A first fix only warned.
- Cause: A workload was identified by its namespace and name.
- Fix: Its kind is part of its identity, and then of its service's name. An autoscaler goes to the kind that it names.
- Test: `TestKubernetesPresetIdentifiesWorkloadsAndTheirLimits`.
