# unrelated-failure-blocks-catch-up

- Found by: an independent tester (a model).
- Symptom: one host that had failed before a catch-up stopped it.
- Cause: any failure of a host with the value counted, however old.
- Fix: in a catch-up, a host outside the stage counts as down if it has been failing since before that stage.
- Test: `TestFailureFromBeforeACatchUpStageDoesNotStopIt`.
