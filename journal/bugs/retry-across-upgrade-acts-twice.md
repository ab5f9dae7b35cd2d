# retry-across-upgrade-acts-twice (no fix exists)

- Found by a reviewer (a model), and reproduced on real processes.
- Symptom: a6dcb8e serves an adoption with an `Idempotency-Key`. Its retry after the upgrade adopts later drift.
- Cause: a6dcb8e [ignored the key](retried-adopt-and-cancel-act-twice.md) of an adoption, a stored snapshot, a prune and a cancel of all rehearsals. Every other route that changes the ledger
  stored the key or an ID derived from it, and [acts once](key-from-before-upgrade-skips-revocation.md).
- No fix is possible. Take two histories, in which a6dcb8e served that request with the key K, or with another key. It wrote equal bytes in both. A later request with K
  is a retry in the first, and must act in the second. Refusing both would refuse the first adoption of the upgraded cluster, because `twin` sends a key with each request.
- Refusing for a while after the upgrade is no fix either. The promise covers a retry for as long as keys are kept, and no new snapshot could be stored for that long.
  Comparing the request with the history fails too: a second adoption of one service by one operator is ordinary, and is equal to a retry in everything but the key.
- So this is a limit of the promise. It ends with the upgrade from a6dcb8e, because 5bbaea3b stores all keys.
- Test: `TestKeyOfAnAdoptionCountsOnlyAfterAnUpgrade` replaces the expected failure. It also requires that no further retry acts.
