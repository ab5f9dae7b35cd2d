# restore-freezes-controller-agent

- Found by an independent tester (a model), at a6dcb8e.
- Trigger: autoscaler.max_hosts is pushed after a backup. After the restore, the operator pushes another value over the drift, as docs/reference/current-config.md offers.
- Got: It keeps the value of the lost rollout (20 instead of 50), and `twin status` shows no drift and no host behind.
- Cause: internal/push/rollout/reconcile.go:159 permits no drifted key, and no stage lists this agent. internal/cluster/server/config.go:124 omits it from status, the gate and adopt.
- Fix: Such an agent's drift is listed, and a later rollout overwrites it.
- Test: TestRolloutOverwritesTheDriftOfAControllerAgent.
