# teamless-token-admits-edits

Found by an independent tester (a model). With `teams`, any proposer's token without a team could admit every team's reviewed edit, use up its approval and start its rollout.

- Cause: the webhook was recognized by its lack of a team.
- Fix: the role `admitter`. Any other caller must own a changed service, also in a dry run.
- Rejected: a team with the pattern `*` for the webhook. Its token could then approve and revert everything.
- Test: `TestAnotherTeamCannotAdmitAReviewedEdit`, whose case for such a proposer now expects a refusal.
