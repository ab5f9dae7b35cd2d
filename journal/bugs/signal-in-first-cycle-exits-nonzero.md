# signal-in-first-cycle-exits-nonzero

- Found by: an independent tester (a model).
- Trigger: SIGTERM while the first import waits for a query.
- Got: exit code 3, so a service manager marks the stopped importer as failed.
- Cause: internal/cli/fleet_import.go returns the first cycle's error without checking whether the context was canceled.
- Fix: A canceled first cycle exits with 0.
- Test: `TestSignalInTheFirstImportCycleIsNoFailure`.
