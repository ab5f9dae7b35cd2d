# leader-change-after-scale-down-reverses-rollout

- Found by an independent tester (a model), in the unreleased fix of [hosts-lost-one-stage-later-pass](hosts-lost-one-stage-later-pass.md), which made it easier to reach.
- Symptom: A scale-down removed most hosts of both groups, a recording showed it, and the server restarted in the same stage. The rollout reversed.
- Cause: A new leader knew the removed updated hosts from the ledger, and the removed others from nowhere. It also took every loss for one without a shutdown.
- Fix: The checkpoint has the size of each comparison group at the start of the stage, and missing hosts count as lost. A host that left the recording before the leader saw it may have shut down.
- Limit: A new leader takes hosts that joined during the stage for old ones, so they offset as many of those losses.
- Test: TestNewLeaderKnowsThatTheComparisonGroupShrank.
