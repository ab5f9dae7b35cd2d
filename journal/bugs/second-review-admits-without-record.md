# second-review-admits-without-record

Found by a model that read the code. If one request was admitted by a second review, the ledger took that for a retry of the first. The history lacked the admission, and its approval did not end.

- Cause: the admissions of all reviews had the request's ID.
- Fix: the ID includes the review's.
- Remains: an admission whose rollout is then refused stays in the history, as one does that the API server then refuses. Later edits are rehearsed on top of it until the next recording.
- Test: `TestEachReviewOfOneRequestRecordsItsAdmission`
