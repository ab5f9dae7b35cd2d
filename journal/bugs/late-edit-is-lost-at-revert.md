# late-edit-is-lost-at-revert

- Found by: the promise check (a model), with real agents.
- Symptom: A key is released while a host is away, and that host's file is edited. A new rollout of the key reaches the host, and its revert gives it the value of its last report before the release.
- Cause: A start captures only the edits that the ledger knows. One that it learns of later is drift, which the stage overwrites, and nothing kept it for the revert.
  The release is incidental: any host that was edited while it was away, or between the start and its stage, lost the edit.
- Fix: Drift that a permitted write replaces becomes `Host.Own`, unless a rollout had given that leaf its value. The revert then restores that rollout's value, as the manual says.
- Rejected: forgetting a released key in the hosts' records. That rewrites every record of the service, and fixes only the case with a release.
- Tests: `test/pushsim/own_value_test.go`, which fails on the old code.
