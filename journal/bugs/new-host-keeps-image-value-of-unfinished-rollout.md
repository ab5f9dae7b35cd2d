# new-host-keeps-image-value-of-unfinished-rollout

- Found by an independent tester (a model), in an unreleased fix (8c30e970).
- Symptom: An unfinished rollout set a key back to the base image's value. New hosts got the committed config without that key, which no rehearsal had, and stayed behind.
- Cause: The image's value belonged to that rollout, so that its revert would remove it. A join skipped the keys of unfinished rollouts.
- Fix: A join also replaces a value of an unfinished rollout that has not listed the host, if the agent has not written it.
- Rejected: Exempting only the values of `fleet.yaml` and old ones. An image from a canary would then get a half of that rollout.
- Test: `TestNewHostGetsTheCommittedConfigIfItsImageHasValuesOfAnUnfinishedRollout`
