# A stage's failure is discarded if a recording arrives during its rehearsal

- Found by an independent tester (a model).
- Trigger: a recording is stored while a stage's rehearsal is unfinished (here the worker restarts). That rehearsal then fails.
- Got: it starts after one pass, and the rollout completes.
- Cause: internal/store/ledger/rollout_verdict.go:49 refuses the failure with ErrConflict, so StageFailure is never set.
- Fix: A failure counts for the recording on which it occurred. Only a pass expires with its mix.
- Test: TestStageFailureCountsAfterANewerRecording.
