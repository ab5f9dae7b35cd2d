# lost-recording-blocks-revert

- Found by: an independent tester (a model).
- Symptom: A server that started without an intact copy of the newest recording refused `rollout show`, `rollout revert` and all permits.
- Cause: A regression of [server-restart-erases-drift](server-restart-erases-drift.md): it waited for a recording that would never load.
- Fix: Once the load has failed, a rollout's document hides its values, and permits resume. Only hosts with drift still wait, unless a rollback includes them.
- Test: `TestRevertWorksWithoutTheRecording`, `TestHostsAreServedIfTheRecordingIsLost`.
- Without a recording, the server trusted any agent's first claim of a service (K65). It now trusts only the services that the ledger or a certificate has. Such a new host gets its values once a recording lists it. Test: `TestNoNewClaimIsTrustedWhileTheRecordingIsLost`.
