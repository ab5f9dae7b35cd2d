# emergency-routes-have-no-rate-limit

Found by a reviewer (a model). Halts, status, metrics and requests with an invalid token had no rate limit. Each invalid token cost a linearizable read.

- Cause: they were exempt so that a flood of other requests could not block a halt.
- Fix: halts and monitoring each have their own limit per submitter. Invalid tokens share one; beyond it, a token that the local replica lacks is refused without a read.
- Test: `TestEachKindOfRequestHasItsOwnRateLimit`
- Cost: during a flood of invalid tokens, a new token is refused as `overloaded` until the server's replica has it.
