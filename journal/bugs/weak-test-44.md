# The testbed's rollout needs `-idle-machine`

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: `go test ./...` skips it.
- Outcome: Confirmed as strict. The change added only the skip, and `.ci/run` runs the test alone.
- Test: TestRolloutThroughRealAgents.
