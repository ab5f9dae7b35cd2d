# merged-catch-up-uses-other-envelope

- Found by: an independent tester (a model). A regression of merged catch-ups.
- Symptom: a merged catch-up waited forever for "recovery" from a CPU factor of 2 with which one of its members was rehearsed.
- Cause: the stage had only the limits of the member with the smallest budget.
- Fix: the CPU and startup limits are multiplied by the rehearsed increases of `Rollout.MergedRollouts`. The stage is not judged until they are loaded.
- Cost: the limits apply to all hosts of that catch-up, also to those that missed only one member.
- Test: `TestMergedLimitsIncludeTheEffectOfEachMember`.
