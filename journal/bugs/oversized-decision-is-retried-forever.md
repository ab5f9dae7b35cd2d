# oversized-decision-is-retried-forever

- Found by: a tester of limits (a model), as a lead from the code.
- Symptom: The gate proposed a decision beyond the ledger's size limit again and again. A rollback that large would have blocked every rollout.
- Cause: The gate treated that refusal as one that a later attempt can overcome.
- Fix: The ledger names its limit and marks the refusal. The gate halves an oversized stage or rollback, and refuses or halts any other step.
- Tests: `TestOversizedStagesAndRollbacksAreDivided`, `TestOversizedStartIsRefused`, `TestOversizedDecisionIsRefusedWithItsLimit`.
- Cost: each halving of a forward stage repeats its rehearsal.
