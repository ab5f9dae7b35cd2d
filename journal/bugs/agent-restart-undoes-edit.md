# An agent undoes an edit by hand if it restarted, and never had to write the key

- Found by an independent tester (a model).
- Trigger: a host already holds the value that a rollout pushes (a manual fix, or its image). Its agent is stopped, the key is edited, and the agent starts with its data directory.
- Got: a catch-up stage overwrites it within seconds. No drift is reported.
- Cause: internal/push/rollout/keystate.go, observeKnownKey: `isReimaged` is true for any new process whose disk records no write of the key.
- Fix: An agent reports whether it has seen a key change. Only a key that it has neither written nor seen change can come from an image.
- Test: TestEditDuringARestartIsDriftWithoutAnEarlierWrite.
