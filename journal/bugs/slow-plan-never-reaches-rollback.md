# slow-plan-never-reaches-rollback

- Found as a lead by an independent tester (a model), at a6dcb8e, and confirmed by the test.
- Got: With stages of one host of 1,500, `rollback` passes without any rollback.
- Cause: The push outlasts the recording even without bakes.
- Fix: Such a change is unverified.
- Test: TestAPlanThatNeverReachesItsRollbackNeedsAnApproval.
