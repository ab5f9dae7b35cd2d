# retried-adopt-and-cancel-act-twice

- Found by: an independent tester (a model).
- Symptom: A retried adoption committed later drift, and a retried cancel-all canceled a later rehearsal.
- Cause: Both ignored the `Idempotency-Key`.
- Fix: See [retry-acts-twice](retry-acts-twice.md). An empty adoption is stored too.
- Test: `TestRetriedAdoptionAdoptsNoLaterDrift`, `TestRetriesChangeNothing`.
