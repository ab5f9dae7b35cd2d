# approval-outlives-revocation

- Found by a tester of records (a model), by reading.
- Symptom: An approval opened the gate, and a queued start began, after its token was revoked or the policy had demoted its signed-in author.
- Cause: Both stored the role and the teams of the time of the request, and no credential.
- Fix: Both store the token's ID, and the issuer and groups of a sign-in. Each check resolves the groups under the current policy, and the ledger checks the tokens in the decision of the start. A logout and an expiry end neither, because an approval outlasts a sign-in.
- Rejected: Accepting any valid token of the same name. It would keep what a thief has done once the owner gets a new token.
- Test: `TestAnApprovalEndsWithARevocationOrADemotionButNotALogout` and `TestAQueuedStartNeedsItsStarterAtItsTurn` in `test/gate`, and `TestACommandIsRefusedOnceItsPremisesAreOutdated`.
- Cost: The rotation of a token ends its approvals and queued starts. So does the deletion of a sign-in, a week after its expiry.
- Not covered: A change of groups at the provider, which twin learns only at a sign-in; approvals from before ledger version 5; and the submitter of a Kubernetes review.
