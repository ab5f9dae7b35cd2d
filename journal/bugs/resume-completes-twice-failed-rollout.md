# A resume completes a rollout whose next stage has failed twice

- Found by an independent tester (a model).
- Trigger: stage 1 fails on two recordings, and the gate halts the rollout. It is resumed while the 7 remaining hosts are disconnected for 15 s.
- Got: the rollout completes with 1 of 8 hosts, and catch-up stages give the failing value to the other 7.
- Cause: internal/store/ledger/rollout_verdict.go, haltForFailure clears StageFailure, which is all that planFinish checks.
- Fix: See rollout-completes-with-pending-stage-rehearsal.md.
- Test: TestCompletionWithoutAllHostsNeedsVerdicts.
