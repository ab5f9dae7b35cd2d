# snapshot-during-upgrade-halts-rollouts

- Found by: a tester of restores and upgrades (a model).
- Symptom: An upload through an upgraded follower made the old leader halt every rollout for good.
- Cause: The newest recording had a model version that the old leader cannot rehearse.
- Fix: `requireUpgradedServers`: no upload and no copy gets the new model version before the ledger has version 5. Documents derive the config without storing it.
- Test: `TestNoRecordingGetsTheNewModelVersionDuringARollingUpgrade` of `test/gate`, which `scripts/check-upgrade` runs.
- Cost: Until every server is upgraded and reachable, uploads are refused, and an upgraded leader starts no rehearsal.
