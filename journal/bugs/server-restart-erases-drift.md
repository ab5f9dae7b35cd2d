# server-restart-erases-drift

- Found by: an independent tester (a model).
- Symptom: After a restart of the server, a host lost its drift although its file was unchanged, and a start needed no approval.
- Cause: Until the server had loaded the newest recording, it reconciled hosts with an empty one, which states no key.
- Fix: Until then the server takes only the halts of a batch, and the relay tries another server. Stage rehearsals, and the answers whose secrets fleet.yaml declares, load the recording first.
- Test: `TestHostsAreNotReconciledBeforeARecordingIsLoaded`.
- Cost: a restarted server grants no permit until it has loaded a recording.
