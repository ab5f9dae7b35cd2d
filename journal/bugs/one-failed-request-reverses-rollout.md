# one-failed-request-reverses-rollout

- Found by a tester of the operator's tools (a model), at 863d700a.
- How it showed: On a host with 30 requests in a bake, one ordinary failure reversed a harmless rollout.
- Cause: The check knew rates and no counts.
- Fix: With `requests_per_second`, the count is that rate times the query's range since the apply. The failures must then be unlikely under a binomial distribution.
- Test: TestFewFailedRequestsOfAQuietHostAreChance, TestRequestCountCoversTheQueryRangeSinceTheApply.
- Cost: A quiet canary with a moderate error rate passes, until later stages add requests. Without that query, the check is as before.
