# later-secret-stays-in-answers

Found by an independent tester (a model). A key was rehearsed and then declared secret. Its value stayed in the rehearsal's document, summary, reports and suggestions. A second tester found the same for a list that a6dcb8e did not treat as secret (upgrade-shows-list-secret-in-edits).

- Cause: a verdict is redacted by its own snapshot, is immutable, and was returned as stored.
- Fix: every rehearsal document is built in one function, which redacts the edits by the newest recording. Suggestions are redacted when they are returned. The stored bytes do not change. The history holds no values. A first attempt gave up because verdicts are immutable, which holds only for the stored ones.
- Test: `TestLaterDeclarationHidesAValueInEarlierAnswers`
- Cost: the first rehearsal document after a server's start waits for the newest recording.
