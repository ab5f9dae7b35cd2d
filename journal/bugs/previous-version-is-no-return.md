# previous-version-is-no-return

- Found by a review of the known limits (a model), at 60fe4f96.
- How it showed: A service with fortnightly releases never had a return, and a later flag ended one.
- Cause: The seven days counted from the revision's own rollout, and all opaque keys had to match.
- Fix: They count from its replacement. Only the edited keys must match, and the effect is that of the rollouts which they undo. A rollout that would be undone in part still prevents a return.
- Test: TestThePreviousVersionIsAReturnAfterAFortnightAndALaterFlag.
- Cost: The restored version may never have run with the later flag. The crash test and the live checks still apply.
