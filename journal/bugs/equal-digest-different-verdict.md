# equal-digest-different-verdict

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: an opaque key and `crash: never` for one service, written once as one edit and once as two `edits`.
- Got: `no-fault` passes for one edit, and fails `crash_containment` for two. In a cluster, the spelling that comes first decides the saved verdict of both. `--no-reuse` with the other raises a permanent determinism alarm.
- Cause: internal/rehearsal/verdict/opaque.go:49-55 adds `crash: always` only to the written edit that has the opaque key, so a later or narrower edit overrides it. The digest uses the merged edit of each host (`listCanonicalEdits` in internal/fleet/spec).
- Fix: No edit of the crashing change keeps a value of `crash`.
- Test: TestEqualDigestsGiveEqualVerdicts.
