# unready-pods-free-machine-capacity

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: Three nodes are full. Three of their pods, of 2 cores each, run and have never been ready. A change adds three pods of `web`.
- Got: 6 free cores, and a pass.
- Cause: internal/fleet/promimport/kubernetes_machines.go, `addMachines` adds the requests of `podCounts`, which also counts pods that are no hosts.
- Fix: Only current hosts add their requests to a machine.
- Test: TestNodesBecomeMachines.
- Cost: None measured.
