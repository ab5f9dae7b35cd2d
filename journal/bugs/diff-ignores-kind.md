# diff-ignores-kind

- Found by: an independent tester (a model).
- Trigger: Turn a StatefulSet of 3 replicas into a DaemonSet. Or edit `scaleTargetRef.kind`, which detaches the autoscaler from its Deployment.
- Got: Empty output and exit 0. `review-change` prints "No setting differs." and exits 0, so the edit merges without a rehearsal.
- Cause: internal/fleet/manifest/workload.go and :186 discard the kinds; internal/fleet/manifest/diff.go ignores a setting that only the old version has.
- Fix: A new kind is an error, and an autoscaler attaches only to a workload of its target kind.
- Test: `TestDiffGivesEachEditItsServiceAndMeaning`.
