# halt-of-older-rollout-deadlocks-fix

- Found by: an independent tester (a model).
- Symptom: new hosts that needed a value from after a halted rollout stayed down, and used up the budget of its fix. The remainder of halt-and-scale-up-deadlock-fix.md.
- Cause: all values that the halt withheld kept the fix from those hosts.
- Fix: only the halted keys do. A stage that replaces them brings the other values in the same write.
- Not covered: a reimaged host needs catch-up stages for the later values. While it is down, it counts against `max_service_percent`; revert or resume the halted rollout, or stop that agent.
- Test: `TestFixOfAHaltedRolloutGivesANewHostAllValues`.
