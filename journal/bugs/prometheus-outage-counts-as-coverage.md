# prometheus-outage-counts-as-coverage

- Found by: a developer (a model), from Prometheus' documentation.
- Got: While Prometheus was down, up to five minutes of repeated values counted as recorded.
- Cause: It writes no staleness markers then, so its lookback repeats the last values.
- Fix: The import reads the latest scrape time at each sample, and drops the samples at which that is over twice the usual interval ago. Cost: one more query for each batch of hosts. A custom `--up-query` has no scrape times, and is not covered.
- Test: `TestOutageOfPrometheusIsAGap`.
