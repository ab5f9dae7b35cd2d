# revert-leaves-new-host-without-unset-key

- Found by an independent tester (a model).
- Symptom: A new host's image had the config of an unfinished rollout that renames a key. The revert removed the new key and never restored the old one, without drift.
- Cause: The absence of a key in an image always counted as the host's own value.
- Fix: It belongs to an unfinished rollout if the image also has all of that rollout's other values. The revert then writes the old value, or leaves drift if that is unknown.
- Limit: For a rollout that only unsets keys, nothing tells its image from one that never had them.
- Test: `TestRevertRestoresAKeyThatAnImageLacksBecauseOfAnUnfinishedRollout`
- Expected failure of what remains: `TestRevertOfARunningRemovalReachesAnImageThatHasIt` of `test/pushsim`.
- Rejected attempt: The revert gave such a host drift, with another host's value as the expected one. The expected failure then passed, as did 100 random histories and the scripted cases.
  But the file still lacks the key, and the drift tells the operator to copy a value that may be a node ID.
- No fix is known: the key has no default, so the ledger has no value to write, and an image that never had it reports the same. Drift would block starts for every such image.
