# diff-drops-replicas-of-one

- Found by: an independent tester (a model).
- Trigger: An autoscaled Deployment has no `replicas`. Add `replicas: 1`, alone or while removing its HorizontalPodAutoscaler.
- Got: "No setting differs." and exit 0; with the autoscaler's removal, only `autoscaler.enabled: false`, which is rehearsed at the recorded host count.
- Cause: internal/fleet/manifest/workload.go gives an omitted `replicas` the value 1, and internal/fleet/manifest/diff.go compares values only.
- Fix: A count is an edit whenever the old version did not determine one.
- Test: `TestDiffGivesEachEditItsServiceAndMeaning`.
