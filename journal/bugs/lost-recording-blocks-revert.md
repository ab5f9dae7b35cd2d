# lost-recording-blocks-revert

- Found by: an independent tester (a model).
- Symptom: A server that started without an intact copy of the newest recording refused `rollout show`, `rollout revert` and all permits.
- Cause: A regression of [server-restart-erases-drift](server-restart-erases-drift.md): it waited for a recording that would never load.
- Fix: Once the load has failed, a rollout's document hides its values, and permits resume. Only hosts with drift still wait, unless a rollback includes them.
- Test: `TestRevertWorksWithoutTheRecording`, `TestHostsAreServedIfTheRecordingIsLost`.
- Limit: without a recording, the server cannot check an agent's service against it.
