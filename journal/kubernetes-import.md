# Importing a Kubernetes cluster

## Problem

About 35 settings per service had to be typed, and 10 of 19 changes that passed on an imported fleet failed with its true settings.

## Design

- Metrics are joined in the importer. A join in PromQL fails as a whole on one duplicate series, which a restarted or replicated exporter produces. This was reasoned, not measured.
- A pod's capacity is its CPU limit, and the autoscaler's target is converted to that scale. The request cannot be the scale, because pods exceed it.
- Without a limit, the true capacity depends on the node's other tenants, which the model lacks. The request or twice the highest use is an assumption, and the import names the services that it applies to.
- Settings go to `imported.yaml`, so an import never rewrites `fleet.yaml` and each value keeps its origin. What no metric shows stays a default.

## Metric names

The 17 `kube_*` metrics and their labels were compared with kube-state-metrics' `docs/metrics`, and the two `istio_*` ones with Istio's
"Standard Metrics" page. Tables of the service graph metrics list the latency histogram both with and without `_seconds`, so the import reads both.
The series in all tests are synthetic, in a real Prometheus. No real Kubernetes cluster was imported.
