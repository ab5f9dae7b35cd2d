# linked-report-stays-stale

- Found by: an independent tester (a model), as a lead.
- Got: A run without a result left the previous report in place if its path was a symbolic link.
- Cause: Links were skipped to protect `/dev/stdout`.
- Fix: A link's regular file is truncated, unless it is stdout or stderr.
- Test: `TestRehearsalWithoutAResultEmptiesALinkedReport`.
