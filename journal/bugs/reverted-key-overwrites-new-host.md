# reverted-key-overwrites-new-host

- Found by: a developer (a model) (K49).
- Symptom: After the only rollout of a key is reverted, a new host whose image has another value gets the majority's. A reimaged host with an override keeps its own.
- Cause: A key stays managed, with the default that its first start found, until `twin config release`.
- Fix: While no rollout, adoption or `fleet.yaml` decides such a key, an unwritten image keeps its value, as in a key without a default. A revert or an abort stores the digests of its values, so the copy of a canary is still corrected.
- Rejected: releasing the key at its revert. Hosts that missed the rollback would keep the value.
- Wrong first version: it also applied to a moved host, which then kept a member of a mapping that its previous service had pushed (seed 61 of the random histories).
- Tests: `TestImageKeepsItsOwnValueOfARevertedKey` and `TestImageKeepsNoAbortedValueOfARevertedKey` of `test/pushsim`.
- Cost: reverted values share the 256 digests of a service. A key that an earlier release has reverted has none, and behaves as before.
