# permit-requests-collapse-large-stage

- Found by: a tester of limits (a model).
- Symptom: With 80 keys on 40,000 hosts, a stage of 4,000 reached no host in 80 s, and 104,000 requests expired.
- Cause: A start makes every host report. Relays served the oldest requests first, so every reply arrived expired, and its agent asked again at once.
- Fix: [Admission control in the relay, and a backoff in the agent](../push-at-scale.md).
- Tests: `TestRequestsAreForwardedByUrgencyAndOnlyWhileTheyCanBeUsed`, `TestBatchIsSizedForItsTargetDuration`, `TestUnansweredHostBacksOffUnlessItsRequestIsUrgent`. The case's stage takes 6 s.
- Cost: after an outage of the ledger that ends no link, a report that nothing prompts can be 24 s late.
