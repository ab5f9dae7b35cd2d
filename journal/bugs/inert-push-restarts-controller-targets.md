# inert-push-restarts-controller-targets

- Found by: a tester of verdicts (a model), as a lead.
- Symptom: In a bundle with a host key, the inert push also restarted the services that get only controller settings. Twice the errors of those restarts were then excused.
- Cause: One flag said for the whole change whether it reloads hosts.
- Fix: `newInertPush` decides that for each edit.
- Test: `TestTheInertPushRestartsOnlyTheHostsThatTheChangeRestarts`.
- Cost: None.
