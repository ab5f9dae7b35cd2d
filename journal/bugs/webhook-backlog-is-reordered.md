# webhook-backlog-is-reordered

- Found by a tester of clients' records (a model), at 60fe4f96.
- Got: after a receiver's outage, `approval_needed` arrived after `approved`, `started` and `completed`.
- Cause: each attempt preferred the history to the finished rehearsals.
- Fix: the two are merged by time. Only a halt overtakes rehearsals.
- Test: TestWebhookDeliversABacklogInOrder.
- Cost: none.
