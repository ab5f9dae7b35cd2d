# controller-drift-not-rehearsed

- Found by an independent tester (a model), after the fixes of a6dcb8e.
- Got: A stage passes with the pushed `repair.startup_grace`, although the file of the controller's agent has drifted to a shorter one.
- Cause: The mix had only the drift of recorded hosts.
- Fix: The controller keys that such an agent has drifted to or adopted apply to all hosts of its service.
- Test: TestStageIsRehearsedWithTheValuesOfTheLiveController.
