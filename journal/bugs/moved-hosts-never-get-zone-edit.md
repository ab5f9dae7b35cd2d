# moved-hosts-never-get-zone-edit

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: db's two hosts were replaced by two in another zone, one hour into the recording. The change is `crash: always` for db in that zone: on all of its current hosts.
- Got: All 50 pass with evidence `modelled`. In 45, the candidate's digest equals the control's: no host has the change.
- Cause: A run has only the hosts of the service's first sample (internal/model/recording.go:66, internal/model/process.go:28), but validation accepts the zones of all recorded hosts (internal/fleet/spec/validator.go:90). A TargetHostCount of 0 (internal/rehearsal/scenario/effects.go:80) is not reported.
- Fix: Runs start with each service's latest hosts (model/initialhosts.go). An edit that no simulated host gets is unverified.
- Test: TestACrashInAnyCurrentZoneIsNoPlainPass.
