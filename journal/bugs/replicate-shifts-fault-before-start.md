# replicate-shifts-fault-before-start

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: one fault near the start and one near the end of the recording (within 10 minutes of each; an hour with `vary: true`), and a change that needs replicates.
- Got: `incomplete`, "fault 0 (mass_restart) has a negative parameter", on every submission and with `--local`.
- Cause: internal/rehearsal/scenario/replicate.go:59-64 negates a shift that moves the late fault out of the window, and does not check the result. internal/model/selection.go:43 refuses the negative time.
- Fix: A replicate does not move the faults if both directions leave the recording.
- Test: TestFaultsNearBothEndsOfTheRecordingGetAVerdict.
