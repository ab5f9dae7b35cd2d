# statefulset-restart-counts-as-failures

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. A StatefulSet of 6 has a normal rolling update in the window: each pod terminates, and a new pod (new `uid`) with the same name is ready 65 s later.
- Got: "6 host failures". Every rehearsal replays each as a process exit.
- Cause: internal/fleet/promimport/kubernetes_pods.go aggregates readiness by pod name, and internal/fleet/promimport/topology.go drops the initial unreadiness only of the first pod with that name.
- Fix: Pods are identified by `uid`, and earlier pods of a name become `NAME~1` and so on.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
