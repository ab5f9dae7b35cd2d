# diff-ignores-effective-annotations

- Found by an independent tester (a model).
- Symptom: An annotation that pauses KEDA at zero pods, or throttles an Ingress, was no difference.
- Cause: A diff dropped all `metadata`.
- Fix: Prefixed annotations of objects other than workloads are opaque keys, except those of deployment tools and catalogs. An autoscaler's need an approval.
- Test: `TestDiffHasTheAnnotationsThatControllersActOn`.
