# Importing a Kubernetes cluster

## Problem

About 35 settings per service had to be typed, and 10 of 19 changes that passed on an imported fleet failed with its true settings.

## Design

- Metrics are joined in the importer. A join in PromQL fails as a whole on one duplicate series, which a restarted or replicated exporter produces. This was reasoned, not measured.
- A pod's capacity is its CPU limit, and the autoscaler's target is converted to that scale. The request cannot be the scale, because pods exceed it.
- Without a limit, the true capacity depends on the node's other tenants, which the model lacks. The request or twice the highest use is an assumption, and the import names the services that it applies to.
- Settings go to `imported.yaml`, so an import never rewrites `fleet.yaml` and each value keeps its origin. What no metric shows stays a default.
