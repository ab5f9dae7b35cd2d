# revert-omits-old-value-from-controller

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: A revert deleted a setting from the controller's file, so the live autoscaler kept the pushed value.
- Cause: The captured value was that of the hosts' files, which lack the key.
- Fix: `addOriginalSettings` gives a controller the old value.
- Test: TestAControllerGetsItsOldValueAndIsNamedWhileItsHookFails.
- Cost: None.
