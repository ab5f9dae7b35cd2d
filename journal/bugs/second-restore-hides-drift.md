# second-restore-hides-drift

Found by an independent tester (a model). After a second restore of one backup, all agents confirmed the halt but reported no values, so the gate missed their drift.

- Cause: each restore gave its halt the same ID, and an agent reports only for a new one.
- Fix: the command that completes the cluster ID also renews the restore's halts with random bytes. A resume that names the earlier ID clears the renewed halt.
- Test: `TestDirectoryOfAnEarlierRestoreIsRefused`
- Cost: agents that still hold an earlier restore's halt report it, so it is listed until the next resume.
