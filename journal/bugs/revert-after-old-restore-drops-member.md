# revert-after-old-restore-drops-member

Found by an independent tester (a model). a6dcb8e pushed `cache.size`, and was backed up while it replaced `cache`. After the upgrade, the restore and a revert, the hosts of the later stages got `cache` without `size`.

- Cause: a6dcb8e recorded only the write of the mapping, so the member's absence counted as an edit by hand.
- Fix: a member's value also counts as the agent's own write if its last write of the mapping explains it.
- Test: `TestRevertAfterARestoreRestoresAMemberOfTheMappingThatALostStageReplaced`
