# stage-lists-host-that-is-behind

- Found by: an independent tester (a model).
- Symptom: a forward stage wrote to hosts that waited for the catch-up of an earlier rollout. They reloaded a config that fails its rehearsal.
- Cause: stages are rehearsed on the desired values, and neither the planner nor the permit checked that a host has them.
- Fix: the ledger indexes the keys that each host lacks (version 3). Unless a rollout replaces them all, its stages neither list nor permit that host.
- Cost: the rollout completes without such a host after 10 s, and it catches up in order.
- Rejected: rehearsing what the hosts lack. One reimaged host would fail a stage, and dependencies between unmodelled keys would pass.
- Test: `TestForwardStageGivesNothingToAHostThatIsBehind`, `TestRolloutListsNoBlockedHost`, `TestHostThatIsBlockedAfterItsListingLeavesTheStage`.
