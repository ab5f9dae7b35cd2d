# slow-disk-never-repeats-deferred-write

- Found by a tester of the push (a model).
- Symptom: With 0.9 s for each fsync, an agent never repeated a write that a halt had deferred.
- Cause: A permit's 3 s counted from the start of the step that built the request, which is sent only after that step's syncs. Each expiry dirtied the state, so the next request waited for a sync too.
- Fix: The lifetime counts from just before the request is sent. The ledger still grants the permit after that moment.
- Test: `TestDiskTimeBeforeARequestDoesNotShortenItsPermit` in `internal/push/agent`.
- Cost: None. The round trip and the syncs between a permit and its write must still fit into 3 s.
