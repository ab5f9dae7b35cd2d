# added-hosts-missing-at-start

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: db was scaled from 12 hosts to 36 half an hour into the recording, and fleet.yaml states `replicas: 36`. The change takes it from 28% to 38% CPU.
- Got: All 44 deployed scenarios fail.
- Cause: Every run starts with the 12 hosts of the first sample (internal/model/process.go:28) and then provisions the stated ones (internal/model/sizing.go:17). The deployed change overloads those 12 meanwhile, a state that the fleet cannot have.
- Fix: Runs start with each service's latest hosts (model/initialhosts.go).
- Test: TestHarmIsJudgedOnTheLatestHostCount.
