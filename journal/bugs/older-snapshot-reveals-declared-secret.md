# older-snapshot-reveals-declared-secret

Found by an independent tester (a model). A viewer read the value of a secret key in a rehearsal that had used `--snapshot` on a recording from before the declaration.

- Cause: values were sealed by the rehearsed snapshot's declarations only.
- Fix: they are also sealed by the newest recording's.
- Test: `TestRehearsalOnAnOlderSnapshotSealsAKeyThatIsNowSecret`
- Cost: none.
