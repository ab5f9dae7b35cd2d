# new-region-ends-zone-rollout-early

- Found by an independent tester (a model).
- Trigger: A rollout to `zone-a` runs, and a recording adds another region with a `zone-a`.
- Got: It completes with 1 of 4 hosts, and the others catch up without rehearsals.
- Cause: The committed settings follow a renamed zone, but the list of hosts that a completion leaves behind compared names literally, so the completion needed no verdicts.
- Fix: That list follows the renamed zone. The gate then finds that the change names an unknown zone, and halts the rollout with that cause.
- Test: TestCompletionProposesTheHostsOfARenamedZoneForARehearsal.
