# missed-scrape-disables-autoscalers

- Found by: an independent tester (a model).
- Got: After one failed scrape of kube-state-metrics at the end of the window, every service was imported with `autoscaler.enabled: false` and the free capacity was lost, without a warning. Deleting an autoscaler then passed.
- Cause: A failed scrape ends all series of its target, and these queries read only the last instant. So did the detection of Istio and OpenTelemetry.
- Fix: They read the latest of five times in the last eight minutes at which the most instances of the exporter have samples, so a deleted autoscaler stays deleted. Without any, the result is partial. The detection reads an hour. [A later fix](lost-exporter-shard-reads-as-scale-down.md) detects a longer outage of one shard. Cost: five more queries.
- Test: `TestFailedLastScrapeKeepsAutoscalersSparesAndCalls`.
