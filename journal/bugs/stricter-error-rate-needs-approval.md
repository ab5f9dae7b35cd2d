# stricter-error-rate-needs-approval

- Found by an independent tester (a model), in the first fixes of the verdicts after a6dcb8e.
- Got: A lower `pusher.max_error_rate` of 12 services needs an approval.
- Cause: A key needed a fault on each of its services, and `later-bad-push` selects only some.
- Fix: A stricter rate with automatic rollback needs no fault.
- Test: TestAStricterErrorRateOfManyServicesNeedsNoApproval.
