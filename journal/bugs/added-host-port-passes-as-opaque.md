# added-host-port-passes-as-opaque

- Found by an independent tester (a model).
- Symptom: A `hostPort` for nine pods on three nodes passed without an approval.
- Cause: The fields that restrict placement lacked host ports, scheduling gates and extended resources.
- Fix: They need an approval too. A DaemonSet has one pod on a node anyway.
- Test: `TestDiffNamesWhatFitsFewerPodsOnANode`.
