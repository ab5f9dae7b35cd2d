# revert-splits-image-with-unknown-secret

- Found by a developer (a model). It is the remainder of [image-keeps-reverted-secret](image-keeps-reverted-secret.md).
- Symptom: A rollout pushes a user and a secret password, and a host joins with both in its image. After the revert, that host has the old user with the pushed password. The password shows as drift.
- Cause: The revert decides each key separately. It leaves a secret whose old value on that host is unknown, and still restores the rollout's other keys.
- No fix was tried.
- Test: `TestRevertDoesNotSplitTheConfigOfAnImageWithAnUnknownOldSecret` (expected failure).
