# edited-scalar-blocks-catch-up

- Found by the push simulator, seed 12208411.
- Symptom: A host's mapping `db` is edited to a scalar, and a rollout of `db` is later reversed there. Its target then has both the scalar and `db.pool.max`.
  Every write fails with `"db" is not a mapping`, so the host stays behind, also in other keys.
- Cause: a fault of the product. `Config.CaptureLeaves` compared each new leaf with the config's values, but not with the other new leaves.
  The scalar was an own value, and the member one that the host had kept at an earlier abort. `Revision.Capture` had a repair for one other source of such pairs.
- Fix: `CaptureLeaves` lets a scalar yield to a new member, whatever their sources. The repair in `Capture` is deleted.
- Tests: `TestCapturedConfigNeverHasAScalarAndItsMember`, and the seed. The checker's `CheckConfig` now fails any such config when it is captured or permitted, also if a later event would hide it.
  My first version also judged live mixes, and failed one seed in 200. A live mix assumes that each open write succeeds, also one that an unmanaged scalar will fail;
  `push/mix` then resolves the pair with `CaptureLeaves`.
