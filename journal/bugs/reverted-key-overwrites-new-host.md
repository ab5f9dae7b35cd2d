# reverted-key-overwrites-new-host (open)

- Found by: a developer (a model) (K49).
- Symptom: After the only rollout of a key is reverted, a new host whose image has another value gets the majority's. A reimaged host with an override keeps its own.
- Cause: A key stays managed, with the default that its first start found, until `twin config release`.
- No fix was attempted.
- Expected failure: `TestImageKeepsItsOwnValueOfARevertedKey` of `test/pushsim`.
