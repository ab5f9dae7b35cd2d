# sandbox-denies-own-priority

- Found by an independent tester (a model), in an unreleased fix.
- Trigger: A controller calls `os.nice`, or `prlimit` with its own process ID.
- Got: The call is denied, and its rehearsals get no verdict.
- Cause: The fix of interpreter-exposes-sibling-directories denied `setpriority` altogether, and recognized the caller only as ID 0.
- Fix: Both calls are allowed on the caller and on the controller's own ID. The scheduling calls are allowed again, because threads name themselves by IDs that a filter cannot know.
- Test: TestSandboxDeniesChangesToOtherProcesses.
