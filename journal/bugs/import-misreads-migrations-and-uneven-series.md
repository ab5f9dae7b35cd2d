# import-misreads-migrations-and-uneven-series

- Found by: an independent tester (a model), as three leads on earlier fixes.
- Got: A migration to another kind of workload renamed the live service and dropped its calls. Of two concurrent series of one container, the idle one could be recorded. With a few targets, regular samples counted as an outage.
- Cause: Ended workloads counted as homonyms; any later series was a successor; the usual time between scrapes was their median.
- Fix: The kind that outlasts the others keeps the name. Series that overlap for over five minutes give their maximum. The usual time is the 95th percentile.
- Test: `TestKubernetesPresetHandlesSteadySidecarsMigrationsAndDuplicateSeries`, `TestUnevenScrapeTimesAreNoOutage`.
