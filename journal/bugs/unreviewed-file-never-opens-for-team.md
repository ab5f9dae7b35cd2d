# unreviewed-file-never-opens-for-team

- Found by: a tester of the review's fixes, which had caused it.
- Symptom: With teams, a commit of only an unreviewed file stayed at exit code 1 after the operator's approval.
- Cause: The edit that stands for such files was the change's only service, and a starter must own a changed service.
- Fix: For that change the approval alone decides.
- Test: `TestApprovalOfOnlyUnreviewedFilesOpensTheGateForATeam` of `internal/cluster/access`. Cost: none.
