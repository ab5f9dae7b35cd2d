# abort-keeps-value-of-image (open)

- Found by the push simulator, seed 2204395.
- Got: A host is reimaged with an image that has a running rollout's value. The rollout reverses and is superseded, and the host keeps the value, although no stage had it.
- Cause, not verified: the ledger takes the image's value for a lost stage's write, and the checker does not. Either may be wrong. No attempt yet.
- Expected failure: TestSeedsThatStillFail.
