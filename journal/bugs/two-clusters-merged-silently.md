# two-clusters-merged-silently

- Found by: an independent tester (a model).
- Got: Pods of one name in two clusters got each other's CPU, and their service one cluster's autoscaler.
- Cause: Every further `uid` of a name counted as a successor.
- Fix: Pods of one name that are ready at once are an error, and so is an autoscaled workload with several values of a cluster label.
- Test: `TestKubernetesPresetIdentifiesWorkloadsAndTheirLimits`.
