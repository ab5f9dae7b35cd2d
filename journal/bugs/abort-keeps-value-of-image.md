# abort-keeps-value-of-image

- Found by the push simulator, seed 2204395.
- Symptom: A host is reimaged with an image that has a running rollout's value. The rollout reverses and is superseded, and the host keeps the value, although no forward stage had it.
- Cause: a fault of the product. Two places decided whether a permit reaches a host. A stored permit counted only in the forward direction.
  One that another server was about to give counted in both, so the rollback's own stage made the host a holder. The first guess, a lost stage's write, was wrong.
- Fix: `Host.addPermit` is the one rule. An abort applies it to a copy of the record (`predictHost`).
- Test: `reimaged-and-listed-by-the-rollback` in `test/pushsim/abort_test.go`, and the seed. Both fail on the old rule.
