# zone-rollout-charged-with-other-zones

- Found by an independent tester (a model).
- Symptom: A rollout or catch-up with `zones` waited for another rollout's bake in another zone, although `max_service_percent` had room.
- Cause: Its limit is a percentage of the target zones, and was charged with the other rollouts' hosts in all zones.
- Fix: Those hosts first use the limit's share of the other zones, unless their rollout names a target zone. The total stays within the limit of the whole service.
- Cost: One field in a stage's ledger entry.
- Tests: `TestZoneRolloutSharesTheLimitOfItsWholeServiceWithOtherRollouts`, `TestRolloutsToOneZoneShareItsLimit`
