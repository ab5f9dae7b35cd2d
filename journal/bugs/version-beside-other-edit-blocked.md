# version-beside-other-edit-blocked

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: One change with a new `image` for db, and one more replica of the larger service web. Default stages.
- Got: `no-fault` fails `crash_containment` (2 hosts, limit 1), which `accept` cannot cover.
- Cause: The pusher takes the first host from the largest service, which does not get the opaque key. The check counts that stage and that host too: internal/rehearsal/verdict/opaque.go:64.
- Fix: The check counts only stages and hosts of services that get an opaque key.
- Test: TestAnotherEditDoesNotFailTheCrashContainmentOfAVersion.
