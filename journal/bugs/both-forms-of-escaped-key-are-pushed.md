# both-forms-of-escaped-key-are-pushed

- Found by an independent tester (a model).
- Symptom: `.request_timeout` and `request_timeout` were both rehearsed and then pushed, and the second overwrote the first.
- Cause: Only a submission checked for the other form.
- Fix: A start checks it too, against committed, unfinished and aborted rollouts. That check precedes the ledger's command, so two starts within one commit can still pass, and show as drift.
- Test: `TestStartRefusesTheOtherFormOfAPushedKey`.
