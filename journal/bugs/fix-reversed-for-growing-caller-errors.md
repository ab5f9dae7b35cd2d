# fix-reversed-for-growing-caller-errors

- Found by a tester of on-call workflows (a model), at 60fe4f96.
- How it showed: The errors of a broken version grew, its caller inherited them, and the fix was reversed for the caller's errors.
- Cause: A caller was compared only with its own past.
- Fix: A caller is excused the rise on the callee's hosts without the value, if the value has lowered the errors of its own hosts.
- Test: TestCallerIsExcusedOnlyByAValueThatLowersItsOwnErrors.
- Cost: None.
