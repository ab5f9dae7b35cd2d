# resume-checks-state-before-its-commit

- Found by a developer (a model). It is the rest of K56.
- Symptom: A resume with `expected_state` could clear a halt after the rollout had changed, as in the retry of an attempt that had passed the check.
- Cause: The check was a decision of its own, before the resume's command.
- Fix: One decision checks the state, and clears the halts or continues the catch-ups. Until every server has ledger version 5, the two steps remain.
- Test: `TestAResumeChecksItsExpectedStateInItsOwnCommit`.
- Cost: None; it saves one or two commits.
