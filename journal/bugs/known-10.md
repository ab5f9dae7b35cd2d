# known-10

Found by a developer (a model), in the documents and the code.

**A resumed or reverting rollout waited for ever after a halt and a smaller budget. Fixed** in 9efa9a7, and for stages that no halt released in
reverse-stage-ignores-stricter-policy.md. The fix had few tests. `TestRolloutEndsAfterRandomHaltsAndShrinkingBudgets` now mixes halts, lost permits,
smaller policies, lost hosts and reverts, and requires that each rollout ends. It passed on 100 seeds, and keeps 40.
