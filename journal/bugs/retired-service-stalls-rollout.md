# A rollout gets no further stage once one of its services is retired

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. A change names `web` and `batch`. After the first stage, a new recording no longer has `batch`.
- Got: it stays `running` with 1 of 6 hosts, and keeps its locks: `the rehearsal of stage 1: the fleet has no service "batch"`.
- Cause: internal/cluster/server/submit.go:175 validates the whole change for each stage, and internal/cluster/server/rollout_stage.go:170 retries that error without a limit.
- Fix: The gate halts the rollout with the cause.
- Test: TestRolloutOfARetiredServiceHaltsWithTheCause.
