# failed-stage-pushed-by-catch-up

- Found by: an independent tester (a model).
- Trigger: after the first stage of 1 host, the next stage fails its rehearsal on a new recording. The 7 remaining agents are down for 15 s, and return.
- Got: the status is `complete`, the value is committed, and all 7 hosts get it in catch-up stages. The last verdict of the rollout is `fail`.
- Cause: internal/push/rollout/planner.go:175 finds no work once the hosts are gone, and planFinish (:224) and internal/store/ledger/rollout_stage.go:202 ignore `StageFailure`. A catch-up needs no verdicts.
- Fix: A rollout does not complete with a failed or pending rehearsal.
- Test: `TestRolloutDoesNotCompleteWithAFailedOrPendingRehearsal`.
