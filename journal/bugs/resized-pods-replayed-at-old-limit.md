# resized-pods-replayed-at-old-limit

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `--preset kubernetes`. A Deployment's limit went from 4 cores to 1 five minutes ago. Pods use 0.8 cores. The change is `cpu_cost: 1.3`.
- Got: a false pass, with evidence `modelled`.
- Cause: internal/model/recording.go:66 starts each run with the first sample's hosts and their capacities, and never replaces them.
- Fix: Runs start with each service's latest hosts (model/initialhosts.go).
- Test: TestARunHasTheLatestHostsCapacity.
