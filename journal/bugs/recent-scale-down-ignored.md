# recent-scale-down-ignored

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: db has no autoscaler and no stated `replicas`. It was scaled from 24 hosts to 6, which have run at 80% CPU for the last 40 minutes of the recording. The change is `cpu_cost` times 1.4.
- Got: All 50 pass with evidence `modelled`.
- Cause: The default of `replicas` is the count at the start, as documented, though the change goes to the hosts at the end (internal/model/infer.go:24). Fidelity compares means over six hours, so it finds no deviation of db (internal/rehearsal/verdict/fidelity.go:76).
- Fix: Runs start with each service's latest hosts (model/initialhosts.go). The default of `replicas` is the latest count.
- Test: TestHarmIsJudgedOnTheLatestHostCount.
