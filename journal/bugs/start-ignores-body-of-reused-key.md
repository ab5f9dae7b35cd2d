# start-ignores-body-of-reused-key

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: a start that reused a key with another body succeeded without acting.
- Cause: its route did not opt in to the binding of keys.
- Fix: every route has it by default. See [idempotency-middleware](../idempotency-middleware.md).
- Test: TestEveryMutatingRouteBindsItsKeyAndActsOnce.
- Cost: see that entry.
