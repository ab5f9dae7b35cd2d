# agent-upgrade-undoes-hand-edit

- Found by: a tester of restores and upgrades (a model).
- Symptom: An edit while a 0.4.0 agent was stopped for its upgrade was overwritten.
- Cause: Without a stored disk ID, a new process that had never written counted as a reimage.
- Fix: The ID of a data directory that is older than its ID has a prefix, and counts as the same disk.
- Test: `TestEditDuringTheUpgradeOfAnAgentIsDrift` of `test/pushsim`, and `TestDiskIDShowsADataDirectoryThatIsOlder`.
- Cost: None.
