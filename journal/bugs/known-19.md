# known-19

- Found by: a developer (a model), in the journal.
- Got: A machine that shut down before service discovery removed it replayed as a failure. With a custom `--up-query`, five minutes of an outage of Prometheus counted as coverage.
- Cause: Every `up` of 0 was a failure, and scrape times were read only for the default query.
- Fix: A host that is removed within five minutes, and that no new host of its service replaces within 15, is a scale-down. `up` has no more evidence, so a crashed host that is removed and never replaced reads as one too, and a scale-down just before a scale-up as a failure. Scrape times come from `up` and from the custom query.
- Test: `TestScaleDownOfMachinesIsNoFailure`, `TestOutageOfPrometheusIsAGap`.
