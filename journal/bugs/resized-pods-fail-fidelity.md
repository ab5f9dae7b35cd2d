# resized-pods-fail-fidelity

- Found by an independent tester (a model), after the fixes of a6dcb8e.
- Got: After a resize of the pods, an exact replay deviates by 15 points, and every change is unverified.
- Cause: The recorded utilization was that of the old size, and the replay has the new one.
- Fix: The recorded means are converted to the sizes of the current hosts.
- Test: TestAReplayOnResizedHostsFollowsTheRecording.
