# second-min-hosts-push-needs-approvals

- Found by an independent tester (a model), in the fixes of the verdicts after a6dcb8e.
- Got: After two rises of `autoscaler.min_hosts`, every change of the service needs an approval.
- Cause: The mix omits superseded limits, so the replay with the recorded config had the first push's value.
- First attempt: That replay's minimum was at most the fewest recorded hosts. Two cuts still cost approvals.
- Fix: See superseded-limit-needs-approvals.
- Test: TestTwoPushesOfTheMinimumNeedNoApproval.
