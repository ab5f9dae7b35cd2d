# pushed-cpu-limit-counted-twice

- Found by an independent tester (a model), after the fixes of a6dcb8e.
- Got: After a pushed raise of a CPU limit and a new import, a cut below the recorded peak passes as `modelled`.
- Cause: The old pods' demand was scaled by their `capacity`, and again by the pushed `cpu_cost`.
- Fix: A step of `cpu_cost` that matches a replacement of hosts by another size, within 2%, is not removed from the recording again. A push that also changes the cost for another reason is not recognized.
- Test: TestAPushedResizeThatTheRecordingShowsCountsOnce.
