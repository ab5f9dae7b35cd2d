# retry-across-upgrade-acts-twice (open)

- Found by a reviewer (a model), and reproduced on real processes.
- Symptom: a6dcb8e serves an adoption with an `Idempotency-Key`. Its retry after the upgrade adopts later drift.
- Cause: a6dcb8e [ignored the key](retried-adopt-and-cancel-act-twice.md) of an adoption, a stored snapshot, a prune and a cancel of all rehearsals. Every other route that changes the ledger
  stored the key or an ID derived from it, and [acts once](key-from-before-upgrade-skips-revocation.md).
- No fix is possible. Take two histories, in which a6dcb8e served that request with the key K, or with another key. It wrote equal bytes in both. A later request with K
  is a retry in the first, and must act in the second. Refusing both would refuse the first adoption of the upgraded cluster, because `twin` sends a key with each request.
- Test: `TestAdoptionThatIsRetriedAfterAnUpgradeActsOnce`, an expected failure.
