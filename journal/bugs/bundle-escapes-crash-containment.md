# bundle-escapes-crash-containment

- Found by an independent tester (a model), in the first fixes of the verdicts after a6dcb8e.
- Got: A version reaches all hosts of its service in one stage, and passes once another service gets an inert edit.
- Cause: The fix of version-beside-other-edit-blocked compared the hosts that got the version with all targets.
- Fix: Both counts are of the hosts that get an opaque key.
- Test: TestAnotherEditDoesNotLetAVersionReachAllHostsAtOnce.
