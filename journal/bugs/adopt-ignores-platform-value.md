# adopt-ignores-platform-value

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: A rollout of a platform.* key completes after a backup. After the restore, `twin config adopt` runs for every service.
- Got: Adopt exits 0 and the drift disappears. All hosts hold 30m, and the committed value stays 4m.
- Cause: internal/cluster/server/config.go:92 adopts the key for the service, and not for the platform, whose service name is empty.
- Fix: The platform adopts a value once it is committed for most hosts.
- Test: TestPlatformAdoptsTheValueOfMostHosts.
