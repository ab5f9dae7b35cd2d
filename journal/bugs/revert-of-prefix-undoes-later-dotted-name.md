# revert-of-prefix-undoes-later-dotted-name

- Found by: the [search of YAML files](../file-outline.md), seed 918.
- Symptom: After pushes of `level.org` and of the dotted name `org.hibernate` beside it, the revert of the first also undid the second, whose own revert was then refused.
- Cause: A revert copied everything below its path from before the rollout.
- Fix: `Revision.RevertPaths` keeps the names beside a value that have changed since.
- Test: `TestFileHistoriesThatFailedOnce` of `test/pushsim`. Cost: none.
