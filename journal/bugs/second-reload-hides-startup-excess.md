# Another rollout's reload clears a `startup_time` excess

- Found by an independent tester (a model).
- Trigger: no fault. A value makes hosts start in 5 s instead of 2 s, and its rollout pauses (2.51, limit 1.25). An inert rollout of another key reloads the same hosts.
- Got: its stage passes, and the next takes all other hosts.
- Cause: internal/push/agent/history.go:40 replaces the previous startup time at every reload, so internal/push/rollout/evidence.go:207 compares the slow value with itself.
- Fix: An agent keeps the startup times around the first reload of each rollout's stage.
- Test: TestLaterReloadKeepsTheStartupTimesOfAStage.
