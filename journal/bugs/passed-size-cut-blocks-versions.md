# passed-size-cut-blocks-versions

- Found by an independent tester (a model), in the fixes of the verdicts after a6dcb8e.
- Got: After a passed cut from 12 replicas to 9, every new version fails `changed-load-ramp`.
- Cause: The fix of small-steps-add-up sized the ramp by fleet.yaml for every change.
- Fix: It does so only for a change that lowers the size again.
- Test: TestAPassedCutOfTheSizeDoesNotBlockVersions.
