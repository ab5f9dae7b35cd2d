# joined-hosts-hide-comparison-losses

- Found by a model, by reading. Reproduced with the planner's test fixture, not with real processes.
- Symptom: Hosts of the earlier stages and of the comparison group vanish and are replaced during one stage, and the leader changes. The harmless rollout reverses. It completes without the replacements, or without the leader change.
- Cause: `countUnknownControls` subtracts the connected comparison hosts from the group's size at the start of the stage. A new leader cannot tell which of them joined since, so each of those hides one loss.
- Fix: The ledger has each host's join and departure, so nothing is inferred from counts. See [stage-evidence](../stage-evidence.md).
- Test: TestNewLeaderKnowsThatComparisonHostsWereReplaced.
