# An edit under a removed mapping is not drift

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. `unset: [cache]` completes; `fleet.yaml` gives `cache.size`. Someone writes `cache.size: 999` to every host.
- Got: no host has drift or is behind, and the gate is open.
- Cause: internal/push/rollout/hostconfig.go:213 replaces the reported mapping by the agent's last write if any member is watched, and line 151 counts the overridden member as held. second-unset-of-mapping-changes-nothing has the same cause.
- Fix: Each watched key owns a disjoint part of the file: its value without the members that have their own state. Cost: a host's record has a state for each compared key.
- Test: TestEditUnderARemovedMappingIsDrift.
