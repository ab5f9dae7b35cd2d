# missing-metrics-reason

- Found by an independent tester (a model), at a6dcb8e.
- Mechanism: an autoscaler reads absent metrics as zero load and shrinks a healthy service to its minimum.
- Seen: rightly blocked, but explain describes the scale-down as `0 of 24 ready; following demand`. All 24 hosts served, and demand was flat.
- Fix: Scaling without metrics has the reason `missing_metrics`.
- Test: TestScalingWithoutMetricsIsNotAttributedToDemand.
