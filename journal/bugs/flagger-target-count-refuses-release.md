# flagger-target-count-refuses-release

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: Each release of a Flagger target that states `replicas` was refused.
- Cause: The count had to stay as it was, and Flagger sets it to 0.
- Fix: If the recorded service is a controller's copy of the workload, the manifest's count is admitted too.
- Test: `TestTargetOfACanaryMayGetTheCountOfItsManifest`.
- Cost: None.
