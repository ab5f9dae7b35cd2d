# revert-overtakes-missed-revert

- Found by an independent tester (a model).
- Trigger: B needs A. Hosts miss B's revert, return, and wait for its catch-up. A is reverted.
- Got: They lose A's value while they still have B's.
- Cause: B's revert had restored A's context, so A's revert was not rehearsed.
- Fix: It is rehearsed while a connected host has a value of a later, reverted rollout. That needs a worker.
- Test: TestRevertIsRehearsedWhileAConnectedHostLacksALaterRevert.
