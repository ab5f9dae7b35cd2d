# retry-acts-twice

- Found by: an independent tester (a model).
- Symptom: A retried snapshot upload made a superseded recording `latest`; a retried prune or cancel-all hit later recordings and rehearsals.
- Cause: These handlers ignored the `Idempotency-Key`.
- Fix: A request's ID hashes its caller, key, method, path and JSON value. Handlers that plan from the state look up the ID's outcome first, and a refusal that only asks for a new plan is no outcome (`findAttempt`). Prune and cancel-all first store their targets under the ID.
- Test: `TestRetriesChangeNothing`.
