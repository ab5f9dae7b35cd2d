# approved-change-needs-approval

Found by an independent tester (a model). The console's badges and `twin rehearsal list` said "needs approval" after the approval, and during the rollout.

- Cause: they showed `needs_approval`, which the verdicts fix for ever.
- Fix: the leader adds `approved` while the change has an unexpired approval or an unfinished rollout. After that, another start does need an approval.
- Rejected: clearing `needs_approval`. Clients compare it between reads of a finished rehearsal.
- Test: `TestChangeNeedsNoApprovalWhileItHasOneOrIsRollingOut`
