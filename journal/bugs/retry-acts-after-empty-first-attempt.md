# retry-acts-after-empty-first-attempt

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: the retry of an abort that had changed nothing ended a later revert.
- Cause: an empty decision stored no outcome.
- Fix: it does, and the router stores the response. See [idempotency-middleware](../idempotency-middleware.md).
- Test: TestTheRetryOfAnEmptyDecisionDecidesNothing, TestEveryMutatingRouteBindsItsKeyAndActsOnce.
- Cost: see that entry.
