# A fleet-wide change at the large size ended as incomplete

**Found by** the developer who ran a burst on 500 machines. No release had it.

**Symptom.** Both fleet-wide changes got no verdict in `changed-load-ramp`: "internal error: runtime error: index out of range [0] with length 0".

**Cause.** Where a control costs a second, a verdict [starts its parts early](../chains-of-rounds.md). The change failed while a part had received the pair that decides how its first pair runs,
but had not planned that yet. `ListPairs` then read the key of the unplanned pair. No test or emulation had a failure at that moment.

**Fix.** `getFirstPair` returns nil for an unplanned pair, as for one without a result. It costs nothing.

**Test.** `TestPairsAreListedBeforeTheFirstPairIsPlanned`, which panics in the same frames without the fix.
A further burst at that size ended, but with other changes.
