# CI ignored `halt-latency`

- Found by a model that audited the journal and the history, at a6dcb8e. Judged by a model that wrote none of the original changes.
- Got: `go test` only reported a halt that took over 5 s.
- Outcome: Enforced. `.ci/run` repeats the fault test with `-idle-machine`, in a step that has the machine to itself.
- Test: TestPromisesHoldUnderSeededFaults.
- Remains: CI has one seed, 3 servers and some plans. `scripts/check-faults` has the rest.
