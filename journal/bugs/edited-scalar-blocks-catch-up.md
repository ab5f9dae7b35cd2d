# edited-scalar-blocks-catch-up (open)

- Found by the push simulator, seed 12208411.
- Got: A host's mapping `db` is edited to a scalar, and a rollout of `db` is later reversed there. Its target then has both the scalar and `db.pool.max`.
  Every write fails with `"db" is not a mapping`, so the host stays behind, also in other keys.
- Cause, not verified: the target restores own values that were saved at different times. No attempt yet.
- Expected failure: TestSeedsThatStillFail.
