# join-splits-image-of-unfinished-rollout

- Found by an independent tester (a model), in the unreleased fix of [new-host-keeps-image-value-of-unfinished-rollout](new-host-keeps-image-value-of-unfinished-rollout.md).
- Symptom: A new host's image had the database and the password of an unfinished rollout. Its join wrote the old database, and kept the new password.
- Cause: The join took back each key by itself, and the host's old password was unknown.
- Fix: It then takes back none of that rollout's values. The password is drift until a stage lists the host.
- Test: `TestJoinKeepsAllValuesOfAnUnfinishedRolloutIfAnOldOneIsUnknown`
