# omitted-controller-key-makes-change-invalid

- Found by an independent tester (a model), in the fix of controller-key-rehearsed-before-it-is-live.
- Got: A valid change is `incomplete`, because a declared effect exceeds the old `autoscaler.max_hosts`.
- Cause: The push without the controller keys was run although its config is invalid.
- Fix: It is not run, and the change is unverified.
- Test: TestAChangeThatIsInvalidWithoutItsControllerKeysIsUnverified.
