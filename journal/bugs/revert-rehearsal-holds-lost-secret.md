# revert-rehearsal-holds-lost-secret

- Found as a lead by an independent tester (a model), in the unreleased fix of [late-host-blocks-revert-after-restore](late-host-blocks-revert-after-restore.md).
- Symptom: The mix of a revert's rehearsal had the secret member of a lost mapping, without the mark that keeps it out of snapshots.
- Cause: The saved value is the whole mapping. A host's first report also saved it before the agent's marks were read.
- Fix: The mix gets a mapping without the members that have their own states, and the saved value takes the marks from the report.
- Test: `TestRehearsalOfARevertHasNoLostSecret`
