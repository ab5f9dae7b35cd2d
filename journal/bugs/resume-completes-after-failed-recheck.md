# resume-completes-after-failed-recheck

- Found by: an independent tester (a model).
- Symptom: the gate halted a rollout in its last bake, and a resume completed it without a passing rehearsal.
- Cause: the halt cleared all records of the failure.
- Fix: after a halt for a failed rehearsal, the completion needs verdicts (`Rollout.RehearsesCompletion`, version 3).
- Test: `TestCompletionAfterAFailedRecheckNeedsVerdicts`.
