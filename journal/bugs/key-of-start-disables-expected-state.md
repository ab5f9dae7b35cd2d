# key-of-start-disables-expected-state

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: `expected_state` was ignored if the request had the key of a start. It was also checked before the commit, not in it (K56).
- Cause: a separate read guessed whether a request was a retry.
- Fix: an abort or a revert checks the state in its decision, whose stored outcome answers a retry. A resume checks it in an empty decision before its command, which clears only the halts that it names.
- Test: TestExpectedStateHoldsWithTheKeyOfAStart.
- Cost: one more commit for a conditional resume.
