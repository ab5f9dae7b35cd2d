# concurrent-starts-push-both-forms-of-key

- Found by a developer (a model), by reading the fix of [both-forms-of-escaped-key-are-pushed](both-forms-of-escaped-key-are-pushed.md).
- Symptom: Concurrent starts of `.cpu_cost` and `cpu_cost` on one service can both pass, although the keys are one member of a config file.
- Cause: The server's `checkEscapedKeys` precedes the ledger's command, and the ledger treats the two forms as unrelated keys.
- Fix: From ledger version 4 on, the start command makes that check itself. It compares only the names, because replicas of different releases must agree.
- Rejected: A lock on the leader does not cover a proposal that commits after its timeout or after a leader change.
- Test: `TestConcurrentStartsCannotPushBothFormsOfAnEscapedKey`, now in `test/gate`. On a running server, both starts used to pass in 5 of 8 attempts.
