# stage-on-replaced-hosts-not-rehearsed

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: db's hosts were replaced one hour into the recording, as by any Kubernetes deployment. Two rollouts overlap: `memory_cost: 1.6` and `memory_limit: 0.625`. Each passes; as one change they fail 46 scenarios (128% of the limit).
- Got: Both rollouts complete on all 12 hosts.
- Cause: A stage and a mix name the live hosts. A run has only the hosts of the first sample (internal/model/recording.go:66, internal/model/process.go:28), and a later one gets the variant of a nameless host (internal/model/parameters.go:125, internal/model/provisioning.go:98). So no simulated host gets the values of a host that joined during the recording.
- Fix: Runs start with each service's latest hosts (model/initialhosts.go). A host of a stage that the run lacks takes another slot, and a stage that no simulated host gets fails.
- Test: TestAStageMeetsOtherRolloutsOnItsLiveHosts, TestAStageThatNoSimulatedHostGetsFails.
