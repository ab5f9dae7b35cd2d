# retried-leadership-transfer-acts-twice

- Found by a tester (a model), at 60fe4f96.
- Got: the retry of `POST /v1/leadership` moved the leadership again.
- Cause: the route ignored its idempotency key.
- Fix: every route stores its first success. See [idempotency-middleware](../idempotency-middleware.md).
- Test: TestEveryMutatingRouteBindsItsKeyAndActsOnce.
- Cost: none.
