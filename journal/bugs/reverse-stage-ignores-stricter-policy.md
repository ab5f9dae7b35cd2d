# reverse-stage-ignores-stricter-policy

- Found by: an independent tester (a model).
- Trigger: no fault. While the 4 hosts of a stage run a 6 s reload, the policy lowers `max_stage_hosts` and `max_active_hosts` to 1, and the rollout is reverted.
- Got: a reverse stage with `budget` 1 and `host_count` 4. The 4 healthy hosts reload in the same second.
- Cause: internal/push/rollout/selection.go:31 and internal/store/ledger/rollout_stage.go:162 fit unconfirmed hosts into the budget only if their stage was released. 9efa9a7 covers only that case.
- Fix: Unconfirmed hosts must always fit again; the others depart after their permits expire.
- Test: `TestUnconfirmedHostsFitAStricterPolicyAfterTheirPermitsExpire`.
