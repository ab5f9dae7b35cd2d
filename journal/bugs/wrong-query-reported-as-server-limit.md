# wrong-query-reported-as-server-limit

- Found by: an independent tester (a model).
- Trigger: a `--cpu-query` that divides by `kube_pod_container_resource_limits` without `resource="cpu"`. Prometheus answers 422, "found duplicate series for the match group".
- Got: the query is halved down to one sample, and then exit code 3, which a pipeline retries: "the query exceeds a limit of the server".
- Cause: internal/fleet/promimport/server.go and 186 search the whole error text, with its metric names and label values, for `limit`, `timeout` and `exceed`.
- Fix: Quoted series are not searched for the words of a limit.
- Test: `TestQuotedSeriesIsNoServerLimit`.
