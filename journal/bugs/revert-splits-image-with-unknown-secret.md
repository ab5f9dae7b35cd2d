# revert-splits-image-with-unknown-secret

- Found by a developer (a model). It is the remainder of [image-keeps-reverted-secret](image-keeps-reverted-secret.md).
- Symptom: A rollout pushes a user and a secret password, and a host joins with both in its image. After the revert, that host has the old user with the pushed password. The password shows as drift.
- Cause: The revert decides each key separately. It leaves a secret whose old value on that host is unknown, and still restores the rollout's other keys.
- Fix: If a revert cannot replace one of its rollout's values on a host, it leaves all of them there, as drift. That was rehearsed as a whole.
- Rejected: Refusing the revert would let one new host block the rollback of all others.
- Test: `TestRevertDoesNotSplitAnImageWithAnUnknownOldSecret` in `test/gate` replaces the expected failure. `TestRevertRestoresAKeyThatAnImageLacksBecauseOfAnUnfinishedRollout`
  had expected such a split, a file with neither the old nor the new name of a renamed key, and now expects the image's whole config.
