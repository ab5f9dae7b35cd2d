# controller-key-rehearsed-before-it-is-live

- Found by an independent tester (a model), after the fixes of a6dcb8e.
- Got: A longer `startup_time` with a longer `repair.startup_grace` passes, and all hosts restart while the live controller has the old grace.
- Cause: A simulated stage gives its hosts all keys. A controller's agent gets its keys after the last stage.
- Fix: A push that reloads hosts and alters such keys is also tested without them, and is unverified if that fails. It does not fail, because a pod template carries both at once.
- Test: TestAPushThatNeedsItsControllerKeysAtOnceIsUnverified.
