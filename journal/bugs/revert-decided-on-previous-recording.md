# revert-decided-on-previous-recording

- Found by a tester of the ledger's commands (a model), at 60fe4f96.
- Got: a revert directly after a new recording was pushed without its rehearsal.
- Cause: a command decided on the recording that its server had loaded so far.
- Fix: each command's decision loads the ledger's latest recording, and names it and the policy revision; the ledger checks both. This covers aborts and releases too (K111).
- Test: TestADecisionOnAReplacedRecordingIsMadeAgain, TestACommandIsRefusedOnceItsPremisesAreOutdated.
- Cost: a command that directly follows a recording waits for its load, unless that has failed.
