# A rollout's history omits the fleet-wide halt that its revert overrode

- Found by an independent tester (a model).
- Trigger: A rollout is aborted, `twin halt --all` follows, and the rollout is reverted under that halt. CONTROL=1 halts before the abort.
- Got: It lists no halt.
- Cause: recordEvent (internal/store/ledger/history.go) indexes a fleet-wide halt only for the rollouts that are open at that time; a revert reopens the rollout without indexing the halts in force.
- Fix: Reopening a rollout indexes the fleet-wide halts that are in force.
- Test: TestHistoryOfARevertHasTheHaltThatItOverrode.
