# unready-at-start-shrinks-service

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes`. 5 of 6 old pods without an autoscaler are unready for 150 s around the window's start.
- Got: 0 host failures, and a replay with 1 host at 99.8% for six hours. `cpu_cost: 1.05` fails.
- Cause: internal/fleet/promimport/topology.go discards the outage as a boot, so the pods join late, and internal/model/recording.go runs only the first sample's hosts.
- Fix: Initial unreadiness of a pod over 30 minutes old is a failure, not a boot.
- Test: `TestKubernetesPresetFollowsPodLifecycles`.
