# moved-host-keeps-pushed-value-of-reverted-key

- Found by: seed 20790112 of the random histories, as a regression of reverted-key-overwrites-new-host.md.
- Symptom: A host moves to another service with a new data directory. In a key whose rollouts there have all been reverted, it keeps the value that was pushed to its previous service, without drift.
- Cause: Any value of such a key in an unwritten file counted as the image's own.
- Fix: A value from a rollout of the previous service does not, and is replaced by the default.
- Wrong first version: it read only the host's recorded writes, which an earlier reimage had cleared.
- Test: `TestMovedHostKeepsNoPushedValueInARevertedKey` of `test/pushsim`.
- Cost: an image of the new service that has the same value gets the default too.
