# caller-without-agents-is-not-watched

- Found by: a developer (a model), in the documents ([known-15](known-15.md)).
- Got: A value that made a caller fail 30% of its requests reached every host, although the policy's signals showed those errors.
- Cause: Only the series of connected hosts were read. For the same reason, a service whose agents were all reconnecting during a query counted as one without series until the next query.
- Fix: The series of listed and recorded hosts are read too. A caller's host without an agent counts for `error_rate`, and for no other check.
- Tests: `TestErrorsOfACallerWithoutAgentsReverseTheRollout`, `TestSignalsIncludeListedAndRecordedHostsWithoutAConnection`.
