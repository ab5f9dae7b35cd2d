# recorded-cut-counts-twice

- Found by: a tester of the Kubernetes fixes (a model). A regression of an earlier fix in this release.
- Got: A recording ended during the first bake of a staged CPU cut, and had the cut. Related rollouts were rehearsed with it twice, and waited.
- Cause: The edit counted for two minutes from the start of the first stage.
- Fix: It counts until that stage's bake starts, which is when its pods are ready, and for at most two minutes.
- Not covered: the time is an estimate, because no recording states a pod's limit. One that ends between the first and the last ready pod of that stage counts the edit twice, and one that ends within a scrape interval after them may lack it.
- Test: `TestRecordingDuringTheFirstBakeHasAnAdmittedEdit`.
- Cost: One more read of the ledger for each recent update.
