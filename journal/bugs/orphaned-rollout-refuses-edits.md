# orphaned-rollout-refuses-edits

- Found by its developer (K77). Fixed.
- Got: A rollout whose controller died during the admission refused other edits until someone aborted it.
- Cause: Nothing ended a rollout without a record.
- Fix: A staged request shows that its caller has no record. It aborts a rollout of that caller and service that is 10 s old, and has no stage and no halt.
- Test: `TestAnotherEditAbortsAnOrphanedRollout`.
- Cost: None.
