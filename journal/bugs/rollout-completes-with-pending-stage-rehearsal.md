# A rollout completes while the rehearsal of its next stage is pending

- Found by an independent tester (a model).
- Trigger: a new recording makes stage 1 harmful. Its rehearsal waits for a worker. The 7 remaining hosts disconnect for 15 s, as in a network fault that also cuts off the workers.
- Got: it completes with 1 of 8 hosts, and catch-up stages give the value to the other 7 without a verdict.
- Cause: internal/push/rollout/planner.go, planFinish checks only StageFailure and RecheckRevision. The stage's request is withdrawn with its hosts.
- Fix: A completion that leaves hosts to catch up is rehearsed like a stage of those hosts, and the ledger requires its verdicts.
- Test: TestCompletionProposesTheMissingHostsForARehearsal, TestCompletionWithoutAllHostsNeedsVerdicts.
- An earlier fix (failed-stage-pushed-by-catch-up.md) covered only failures that were already recorded.
