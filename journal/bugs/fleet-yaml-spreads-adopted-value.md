# Updating `fleet.yaml` after an adoption writes the adopted value to the other hosts

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. A rollout of `pool_size` is aborted on 5 of 8 hosts. Those are edited to 1, and adopted. `twin config export` becomes `fleet.yaml` of the next recording.
- Got: within 90 s their agents write 1 and reload, without a rehearsal, stage or budget.
- Cause: internal/push/rollout/adopt.go:80 stores their exception as a correction of `fleet.yaml`'s value, which internal/push/rollout/value.go:86 drops once that changes. internal/push/rollout/reconcile.go:191 exempts the adopted value from budgets.
- Fix: Exceptions outlast fleet.yaml, and a difference without a rollout is drift.
- Test: TestExceptionFromAnAdoptionOutlastsAnExport.
