# gateway-timeout-not-retried

- Found by: an independent tester (a model).
- Trigger: `--preset kubernetes` through a proxy that answers one inventory query once with 504, and then works.
- Got: exit code 3 after one attempt: "the query exceeds a limit of the server".
- Cause: internal/fleet/promimport/server.go classifies 504 as too large and not transient. Only `fetchPart` halves; internal/fleet/promimport/ranges.go and 146 (hosts, inventory, calls, settings) return the error.
- Fix: A request that cannot be halved is retried.
- Test: `TestGatewayTimeoutIsRetried`.
