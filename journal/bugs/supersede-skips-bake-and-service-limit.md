# supersede-skips-bake-and-service-limit

- Found by: an independent tester (a model).
- Symptom: repeated starts with `--supersede` gave a value to all hosts within one bake.
- Cause: a superseded stage freed its share of the limits at once.
- Fix: it keeps the share until it has baked for `min_bake`, unless a rollback waits for it (version 3).
- Cost: a fix may wait that long. An operator's `twin rollout abort` before the start still frees the share.
- Rejected: staging the same hosts first. Their past would already have the value, and so hide its harm.
- Test: `TestSupersededStageKeepsItsShareForTheMinimumBake`.
