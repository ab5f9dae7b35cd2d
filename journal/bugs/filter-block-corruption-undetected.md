# filter-block-corruption-undetected

- Found by: an independent tester (a model).
- Symptom: A server started with a flipped bit in the filter block of each table.
- Cause: The check at start and the daily scan iterated over keys, which reads no filter block.
- Fix: Both validate every block of every table.
- Test: `TestOpenDetectsAFlippedBitInEveryBlockOfATable`.
