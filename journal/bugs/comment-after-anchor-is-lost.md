# comment-after-anchor-is-lost

- Found by: an independent tester (a model).
- Symptom: a push into `a: &x # why` could delete that comment.
- Cause: the parser gives it to the first member of `a`.
- Fix: the agent moves it above `a`.
- The anchor itself must go, and its aliases become copies: they would otherwise get the pushed value too.
- Test: `TestCommentAfterAnAnchorIsKept`.
