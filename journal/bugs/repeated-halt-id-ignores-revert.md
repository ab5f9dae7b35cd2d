# repeated-halt-id-ignores-revert

- Found by: an independent tester (a model).
- Symptom: `twin halt --id X` exited with 0 while a revert that had overridden X went on.
- Cause: The server answered with the saved record, and only `cleared` counted as not in force.
- Fix: The server answers `conflict` for an ID that a revert has overridden, so every client sees it.
- Test: `TestHaltIDThatARevertOverrodeIsRefused`.
