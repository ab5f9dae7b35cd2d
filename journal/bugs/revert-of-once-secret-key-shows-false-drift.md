# revert-of-once-secret-key-shows-false-drift

- Found by an independent tester (a model), in an unreleased fix.
- Symptom: After the revert of an exported, once secret key, every host had drift from the reverted value.
- Cause: [That fix](revert-drops-key-declared-public.md) dropped the correction whose value is unknown.
- Fix: The correction stays, and each host is compared with its own value.
- Test: `TestRevertsKeepAnExportedKeyThatWasDeclaredPublic`.
