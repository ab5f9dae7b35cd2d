# version2-value-blocks-all-rehearsals

- Found by an independent tester (a model).
- Symptom: A value that a6dcb8e pushed to a key which is now built in stopped all rehearsals.
- Cause: Only values of ledger version 1 were left to `fleet.yaml`.
- Fix: Any unreadable value of a built-in key is, and no held value stops a rehearsal.
- Test: `TestAnUnreadableValueOfANewBuiltInKeyIsLeftOut`.
