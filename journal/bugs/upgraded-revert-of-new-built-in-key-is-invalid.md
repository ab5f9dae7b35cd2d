# upgraded-revert-of-new-built-in-key-is-invalid

- Found by an independent tester (a model).
- Symptom: The revert of a6dcb8e's push of a key that is now built in was refused as invalid.
- Cause: Its rehearsal had the old value, which does not suit the built-in key.
- Fix: The rehearsal unsets the key. The hosts get their old value, and the escaped form can then be pushed.
- Test: `TestRevertRehearsesNoOldValueThatTheModelCannotRead`.
