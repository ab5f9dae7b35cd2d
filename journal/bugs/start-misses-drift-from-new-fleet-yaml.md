# The gate is open for a poll interval after a new `fleet.yaml` contradicts every host

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: no fault. Every host has reported `pool_size: 16`. A new recording's `fleet.yaml` states 32. A pipeline rehearses and starts a change 10 s later.
- Got: the gate is open. The drift appears with the agents' next periodic request, 30 to 90 s after their last.
- Cause: internal/push/rollout/reconcile.go:116 stores no state for a key that matches `fleet.yaml`, and a new recording prompts no agent.
- Fix: Every compared key has a state, from which readers derive drift.
- Test: TestNewFleetConfigShowsDriftWithoutAReport.
