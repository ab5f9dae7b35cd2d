# A reimaged host keeps a reverted rollout's value

- Found by an independent tester (a model).
- Trigger: A and then B set `mode`. A host is reimaged from an image that was built while A was committed, and catches up to B. B and A are reverted.
- Got: both rollouts are `reverted`, and the host keeps A's value. It shows as drift, only because fleet.yaml states the key.
- Cause: internal/push/rollout/keystate.go, observeKnownKey stores the image's value as `Original`. Only joining hosts go through observeImage.
- Fix: An image's value that a completed rollout pushed belongs to that rollout, and the host keeps its known own value.
- Test: TestRevertRemovesAValueThatAnImageInherited.
