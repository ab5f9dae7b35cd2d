# adopt-of-zone-member-leaves-drift

- Found by an independent tester (a model).
- Trigger: `cache` is removed, and `cache.size` is pushed to one zone. All hosts are edited to `cache: {size: 17}`, and the operator adopts.
- Got: The hosts outside the zone get an absent `cache.size` as their desired value, and drift again.
- Cause: They have no state for the member, so the adoption took its old desired value.
- Fix: It takes the member from the mapping that the host reports.
- Test: TestAdoptedMappingGivesItsMemberToHostsOutsideThePushedZone.
