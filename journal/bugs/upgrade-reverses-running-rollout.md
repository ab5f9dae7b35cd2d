# upgrade-reverses-running-rollout

- Found by: an independent tester (a model).
- Trigger: A rollout is baking during the upgrade of CHANGELOG.md, and its bake ends before the last step upgrades the agents. RELEASED_TWIN must name a binary of bc927a7.
- Got: It reverses with "100% of the hosts of stage 0 gave no evidence", and ends as reverted. All hosts were healthy.
- Cause: Old agents answer no survey. internal/push/rollout/planner.go:195 reverses without the check of hosts.outdated that line 231 has.
- Fix: A stage with outdated agents waits.
- Test: `TestStageWaitsForTheUpgradeOfItsAgents`.
