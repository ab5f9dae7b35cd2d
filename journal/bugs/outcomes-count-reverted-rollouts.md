# outcomes-count-reverted-rollouts

- Found by: a tester (a model) (K117).
- Symptom: `twin outcomes` counted a reverted rollout as completed, and as `pending` for good if no recording had preceded the revert.
- Cause: An outcome's record outlasts the revert, which ends its comparisons.
- Fix: Readers omit the outcome of a reverted rollout, unless it has shown harm.
- Test: `TestHarmAfterACompletionNamesItsRollout`
- Cost: A list, and a scrape of the metrics, also read the record of each of up to 1,000 listed rollouts.
