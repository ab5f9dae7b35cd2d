# many-pushes-lose-host-specific-values

- Found by: a reader of the manual's limits (a model).
- Symptom: After 256 pushed values of keys without a default in one service, new hosts lost all such keys, such as a node ID.
- Cause: When the list of pushed values was full, no path stayed host-specific. The versions of one key were enough to fill it.
- Fix: The list forgets its least recently pushed value instead.
- Test: `TestANewHostKeepsItsOwnValueAfterManyPushesOfAnotherKeyWithoutADefault` of `internal/push/plan`.
- Cost: An image with a value that was pushed over 256 values ago keeps it as its own. A service whose list overflowed under 0.5.0 must release the key.
