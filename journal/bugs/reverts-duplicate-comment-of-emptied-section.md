# reverts-duplicate-comment-of-emptied-section (open)

- Found by: the [search of YAML files](../file-outline.md), in 17 of 200 seeds of a section whose members can all be removed.
- Symptom: Two rollouts remove both members of a section. After both reverts, a comment is also above the next entry. No value differs.
- Cause (by reading): The removal of the last member leaves its comments on a neighbour of the section. A revert takes them back only if its own write adds that section and member.
- No fix was attempted.
- Expected failure: `TestRevertsRestoreTheCommentsOfAnEmptiedSectionOnce` of `test/pushsim`.
