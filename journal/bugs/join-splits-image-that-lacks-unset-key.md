# join-splits-image-that-lacks-unset-key

- Found by an independent tester (a model), in the unreleased fix of [new-host-keeps-image-value-of-unfinished-rollout](new-host-keeps-image-value-of-unfinished-rollout.md).
- Symptom: A new host's image had the config of an unfinished rollout that renames a key. Its join removed the new key, and did not give back the old one.
- Cause: An absent key belongs to no rollout, so [the earlier repair](join-splits-image-of-unfinished-rollout.md) did not count its old value as unknown.
- Fix: It does if the image has all of that rollout's values. The join then leaves them alone.
- Test: `TestJoinKeepsAnImageWithAllValuesOfAnUnfinishedRolloutThatUnsetsAKey`
