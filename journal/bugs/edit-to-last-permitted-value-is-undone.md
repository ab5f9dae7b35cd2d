# An edit back to the last pushed value is undone after an adoption

- Found by an independent tester (a model).
- Trigger: no fault. `mode: pushed` completes. It is edited to `adopted` on all hosts, and adopted. Later one host is edited back to `pushed`. (The case restarts the agents before that edit only to skip the wait of up to 90 s for their next report.)
- Got: a catch-up stage of the old rollout writes `adopted` again and reloads. No drift is reported.
- Cause: internal/push/rollout/keystate.go, observeKnownKey: `isManaged && state.Held == state.Permitted` attributes the edit to a permit that was applied long ago; Permitted is never cleared.
- Fix: A permit explains a change only in the report that follows it.
- Test: TestEditToAValueOfAnOldPermitIsDrift.
