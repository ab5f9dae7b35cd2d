# confirmations-lost-over-64-halts

- Found by: an independent tester (a model).
- Symptom: With 65 halts in force, `confirmed_count` stayed at 1.
- Cause: Each presence evicted every entry of a cache of 64 halts.
- Fix: The cache holds as many halts as any host reports, and 64 more.
- Test: `TestConfirmationsOfManyHaltsAreKept`.
