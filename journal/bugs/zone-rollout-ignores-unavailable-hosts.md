# zone-rollout-ignores-unavailable-hosts

- Found by: an independent tester (a model).
- Trigger: all 8 hosts of zone-b, half of the service, fail their health check. A change with `zones: [zone-a]` starts under the default `max_service_percent` of 25.
- Got: the rollout reloads all 8 healthy hosts, 2 at a time, and completes. In each stage 10 of 16 hosts are staged or unavailable; the limit is 4.
- Cause: internal/push/rollout/inventory.go:79 skips the hosts outside the target zones, so line 109 never counts them as unavailable.
- Fix: The whole service must also be able to spare a host.
- Test: `TestZoneRolloutCountsUnavailableHostsOfOtherZones`.
