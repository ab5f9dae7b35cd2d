# concurrent-starts-push-both-forms-of-key

- Found by a developer (a model), by reading the fix of [both-forms-of-escaped-key-are-pushed](both-forms-of-escaped-key-are-pushed.md).
- Symptom: Concurrent starts of `.cpu_cost` and `cpu_cost` on one service can both pass, although the keys are one member of a config file.
- Cause: The server's `checkEscapedKeys` precedes the ledger's command, and the ledger treats the two forms as unrelated keys.
- No fix was tried.
- Test: `TestConcurrentStartsCannotPushBothFormsOfAnEscapedKey` (expected failure). It commits both commands to the ledger; the race was not reproduced on running servers.
