# revert-drops-key-declared-public

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: A key was pushed as a secret, declared public, pushed again and exported. After both reverts the committed config lacked it, and an edit was no drift.
- Cause: The secret's empty old value counted as an absent key.
- Fix: Rehearsals and the export take the hosts' own value. A later edit of it is drift.
- Failed attempt: comparing the hosts with `fleet.yaml` gave all of them drift, which closed the gate. The tester found that (`revert-of-once-secret-key-shows-false-drift`).
- Test: `TestRevertsKeepAnExportedKeyThatWasDeclaredPublic`.
