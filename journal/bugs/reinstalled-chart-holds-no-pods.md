# reinstalled-chart-holds-no-pods

- Found by a tester of Kubernetes, on the real control plane. Fixed.
- Got: After `helm uninstall` and `helm install`, all pods escaped a halt while no controller ran. K32 was the same for the moment after each admission.
- Cause: The API server never restarts its informer of a built-in parameter kind (kubernetes/kubernetes#130887), and that informer can lag.
- Fix: A policy that refuses nothing outlasts the release, and keeps the informer. An admission waits until the policy refuses a dry run that names its record, and is refused otherwise.
- Test: `TestStagesUnderDisturbances/reinstallation`.
- Cost: One or two dry runs in each staged admission. Two objects remain after an uninstallation. The new image needs the new chart. With several API servers, the dry run reaches one.
