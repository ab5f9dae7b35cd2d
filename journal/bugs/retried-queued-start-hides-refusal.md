# retried-queued-start-hides-refusal

- Found by: a tester (a model), in the code.
- Symptom: The gate refused a `start --queue` that had no lock to wait for. A retry with the same key got status 200, so the CLI printed "Started" and exited with 0.
- Cause: A retry assumed that every request with `queue` waits for locks, and returned the rollout in any state.
- Fix: The stored rollout says whether it waits for locks.
- Test: `TestRetryOfAQueuedStartGetsItsRefusal`
- Cost: None.
