# local-replay-drops-envelope

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: `twin replay` or `twin explain` with `--local`, of a change with an opaque key (`image: db:2`) and no `envelope`.
- Got: `replay` prints MISMATCH and exits with 1, a false report of nondeterminism. `explain` exits with 3: "the run's digest ... differs from the verdict's".
- Cause: The subject has the change as loaded, not `local.request.Change` with the pinned envelope: internal/cli/subject.go:59.
- Fix: The subject has the change with its pinned envelope.
- Test: TestLocalReplayOfAnOpaqueKeyHasTheVerdictsDigest.
