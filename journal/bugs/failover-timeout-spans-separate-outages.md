# failover-timeout-spans-separate-outages

- Found by a review of the code (a model), at 60fe4f96.
- Got: a long request, such as a start, gave up at a second leader change, however long after the first that came (K111).
- Cause: the client set its 10 s once.
- Fix: an attempt that a server has worked on for that long starts them again.
- Test: TestFailoverTimeoutStartsAgainAfterALongAttempt.
- Cost: none.
