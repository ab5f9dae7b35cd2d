# retried-revert-acts-twice

- Found by: an independent tester (a model).
- Symptom: The retry of a rehearsed revert undid an abort.
- Cause: The rehearsed revert stored its outcome under the request ID plus the mix, and the retry looked under the plain ID.
- Fix: See [retry-acts-twice](retry-acts-twice.md).
- Test: `TestRetriedRevertDoesNotUndoAnAbort`, `TestRequestKeepsItsFinalOutcomeAcrossAttempts`.
