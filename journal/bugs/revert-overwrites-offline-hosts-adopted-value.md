# revert-overwrites-offline-hosts-adopted-value

- Found by: a tester of the push's fixes (a model), at 0aa80a83. It was a regression of [terminated-hosts-edit-blocks-revert](terminated-hosts-edit-blocks-revert.md).
- Symptom: An unrecorded host with an adopted value was offline for 13 s. A revert was accepted, and overwrote that value at its return.
- Cause: The overrides of hosts outside the fleet refused no revert, but the revert still replaced them.
- Fix: The revert keeps those overrides (`computeRevertedConfig`).
- Test: `TestRevertKeepsTheAdoptedValueOfAnAbsentHost`
- Cost: None.
