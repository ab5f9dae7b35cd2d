# error-rate-measured-without-query

- Found by a tester of the operator's tools (a model), at 863d700a.
- How it showed: With only `requests_per_second`, `rollout show` listed `error_rate` as measured, at 0.
- Cause: A host with requests has a known rate, which its evidence needs.
- Fix: The checks omit `error_rate` without its query.
- Test: TestErrorRateIsNotMeasuredWithoutItsQuery.
- Cost: None.
