# start-on-full-disk-spins

- Found by: an independent tester (a model).
- Symptom: A server that started with no free space used a whole core, logged 3,000 errors a second and ignored SIGTERM.
- Cause: `pebble.Open` retries a failed flush forever, and cannot be canceled.
- Fix: The first failed flush fails the start, and the server exits with the cause.
- Test: `TestOpenFailsWhenTheDiskIsFull`.
- Rejected: a check of the free space before opening. The size of the flush is unknown, so it would refuse starts that succeed.
