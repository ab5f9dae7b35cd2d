# removed-record-makes-pushed-value-own

- Found by: seed 9300248 of `test/pushsim`. It was a fault of the fix of [removed-record-makes-missed-values-drift](removed-record-makes-missed-values-drift.md).
- Symptom: A host returned after the removal of its record. A revert then gave it another zone's value, or left it the value of a reverted rollout.
- Cause: The value before the agent's first write counted as the host's own. After a copied image or an erased data directory, it is a rollout's. The ledger recognized completed values only in host-specific paths.
- Fix: A value that any zone or host has from a rollout is not the host's own. Neither is one that a completion has replaced (`Service.ReplacedDigests`). That list is separate from `PushedDigests`, so that completions evict no reverted value.
- Test: `TestHostWithoutARecordTakesNoPushedValueForItsOwn`, and the seed in `TestSeedsThatOnceFailed`.
- Cost: Up to 1 KB in a service's record, for its last 64 replaced values. Such a host gets the default at a revert if its own value equals a pushed one.
