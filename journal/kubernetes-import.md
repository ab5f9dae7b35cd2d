# Importing a Kubernetes cluster

## Problem

About 35 settings per service had to be typed, and 10 of 19 changes that passed on an imported fleet failed with its true settings.

## Design

- Metrics are joined in the importer. A join in PromQL fails as a whole on one duplicate series, which a restarted or replicated exporter produces. This was reasoned, not measured.
- A pod's capacity is its CPU limit, and the autoscaler's target is converted to that scale. The request cannot be the scale, because pods exceed it.
- Without a limit, the true capacity depends on the node's other tenants, which the model lacks. The request or twice the highest use is an assumption, and the import names the services that it applies to.
- Settings go to `imported.yaml`, so an import never rewrites `fleet.yaml` and each value keeps its origin. What no metric shows stays a default.

## What the model lacks

Eleven reports showed ordinary clusters that were misread. Six needed only other queries. The rest were behavior that the model has no key for, such as a scale-up policy.

| Option | Result |
|---|---|
| A key of the model for each | Not built. Policies change the controller contract and its wire format, and the list has no end. |
| A marker and a verdict function for each, as before | Each covered one case. |
| Add an init container's time to `startup_time` | Rejected by reasoning: probes do not run during it, so a shorter liveness deadline would fail falsely. |
| Make every edit of such a service unverified | Rejected by reasoning: each image of a service with a policy would need an approval. |
| Eight `unmodelled.*` keys, named for the behavior instead of the cause, and one table of dependent edits (chosen) | A new cause is one call in the importer. |

No metric shows an autoscaler's policies. Assuming the defaults would pass the reported cut of `minReplicas` whenever `--manifests` is omitted, so unknown policies count as slow ones.

A spare stays one pod of the mean request, because the model has one pool. Sizing it by the largest request would fail every small service's scale-up,
and a mean of GPUs would leave other nodes no spares. A workload whose own pods have less room than the pool gets `unmodelled.host_limit`.

A service that can preempt another had no spares on full nodes, so its growth failed. Counting that room as free would pass the eviction of a serving workload, so it gives spares beyond the host limit.
Raising the pool to the room of the smallest workload was rejected by reasoning: larger ones would replace lost hosts with pods that fit nowhere. The import warns about such a workload instead.
Counting every unlabeled empty node failed three tests, which expect none from a pool that may be another's. Such a node counts if the manifests show that no workload selects nodes.

kube-scheduler's `kube_pod_resource_limit` sums the containers' limits even if some have none. It counts as a pod's own limit only if no such sum explains it.

## Identity

Owners are known for ReplicaSets, ReplicationControllers and Deployments. Merging by owner alone would join an operator's different components, so only names that differ in a revision suffix merge.
The name does not depend on which revisions a window has, except for numbered shards. No metric has a StatefulSet's owner, and Deployments without one are named by their users, so those keep their names.

Leaving those apart was a wrong guess: after a switch from `web-blue` to `web-green`, the service lacked the load before the switch, and nothing said so. A workload now gets the pods of
one with the same stem that it has replaced. Renaming both to the stem was rejected, because a manifest's diff names `web-green`. While both colors run, the less loaded one gets `unmodelled.cpu`.
Calling only permanent workloads shards was wrong too: a shard that was added in the window merged with the first. An update ends the lowest number, and scaling keeps it.

## Metric names

The `kube_*` metrics and their labels were compared with kube-state-metrics' `docs/metrics`, and the two `istio_*` ones with Istio's
"Standard Metrics" page. kube-scheduler's two metrics and cAdvisor's `container_spec_*` were compared with their exporters' source. A vertical autoscaler's custom-resource series has no standard name; the import reads a common one.
Tables of the service graph metrics list the latency histogram both with and without `_seconds`, so the import reads both.
The series in all tests are synthetic, in a real Prometheus. No real Kubernetes cluster was imported.
