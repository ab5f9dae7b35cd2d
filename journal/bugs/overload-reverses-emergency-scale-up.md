# overload-reverses-emergency-scale-up

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: A higher `autoscaler.max_hosts` was reversed, because the overloaded hosts stayed unhealthy until new ones arrived.
- Cause: A stage demanded health of hosts that were already down, and read none of its keys.
- Fix: Such a stage waits for their recovery (`isUntestable`).
- Test: TestControllerSettingWaitsWhileAllItsHostsAreDown.
- Cost: None.
