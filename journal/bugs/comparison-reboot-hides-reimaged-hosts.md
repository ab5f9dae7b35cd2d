# comparison-reboot-hides-reimaged-hosts

- Found by a model, by reading. Reproduced with the planner's test fixture, not with real processes.
- Symptom: In two stages of a service with 12 hosts, the 3 hosts of the previous stage hang and are reimaged, and one comparison host reboots. The rollout completes. It reverses without the reboots.
- Cause: A reimage shows only on a host that had the value. So if over 5% of the comparison group vanish and return (`haveControlsReturned`), no reimaged host of an earlier stage counts as lost. One host exceeds that in a group of fewer than 20.
- Fix: A committed disk ID tells a reimage from a reboot, and one comparison host excuses no reimages. See [stage-evidence](../stage-evidence.md).
- Tests: TestRebootOfOneComparisonHostDoesNotHideReimagedHosts, TestOnlyNewDisksOfComparisonHostsExplainReimages.
