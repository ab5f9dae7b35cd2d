# virtual-node-shrinks-machine-capacity

- Found by: a tester of public repositories and clusters (a model), at 60fe4f96.
- Trigger: three nodes have room for 39 more pods. A tainted virtual kubelet of their zone reports 10,000 cores and 4 TiB. A change adds 9 pods.
- Got: room for 4 pods, so the change needs an approval. A request of 0.5 cores becomes 4.78.
- Cause: internal/fleet/promimport/kubernetes_machines.go, `computeCoreEquivalents` sums all of `usableNodes`, also those that `addMachines` excludes by taint.
- Fix: A node under an untolerated taint sets no unit, and is a machine only if it has hosts.
- Test: TestNodesBecomeMachines.
- Cost: None measured.
