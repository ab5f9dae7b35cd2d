# undelivered-replicas-count-as-capacity

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: `replicas: 12` added no host to six, and a CPU cost that only twelve could bear completed.
- Cause: Without a controller agent, the committed value counted as live.
- Fix: A live mix lowers a pushed minimum to the hosts of a later recording.
- Test: TestALiveMixLacksPushedReplicasThatALaterRecordingLacks.
- Cost: As for failed-controller-hook-passes-gate.
