# managed-parent-nests-leading-dot

- Found by: a tester (a model). Commit: c80464cd.
- Severity: wrong value on every host (rare trigger).
- Promise: RV10 (a diff is an error if a push would not produce the new file).
- Trigger: an earlier rollout, even a reverted one, has edited `mime` as a whole. The diff that adds `.webp: image/webp` to it is pushed.
- Got: `mime: {.png: ..., "": {webp: image/webp}}`. The rollout is `complete`, and no drift shows.
- Cause: `CheckEdit` (internal/push/configfile/check.go) predicts the agent's write of the key `mime..webp`. For an empty segment, `findAddressablePath` (internal/push/plan/assignments.go) instead sends the managed mapping, whose text `FormatJSON` nests at every dot of a pushed leaf.
- Control: no earlier rollout.
- Repeats: 3 of 3.
- Fix: `ParseValues` marks a dot that follows another one as part of a name, which is how an agent reads the key.
- Tests: `TestRevertsInAnyOrderRestoreAYAMLFile` of `test/pushsim` ([the search](../file-outline.md)). Cost: none.
