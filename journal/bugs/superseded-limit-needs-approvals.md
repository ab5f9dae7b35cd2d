# superseded-limit-needs-approvals

- Found by a developer, as the rest of second-min-hosts-push-needs-approvals.
- Symptom: After two cuts of `autoscaler.min_hosts`, every change of the service needed an approval.
- Cause: The mix omitted replaced limits, because an old one can contradict the other limit, which stops every run.
- Fix: Replaced limits are removed pushes, which no run has, and a held limit moves the other one. That replaces the earlier special case.
- Test: `TestTwoPushesOfTheMinimumNeedNoApproval`, `TestAnEarlierMinimumMayExceedTheCurrentMaximum`, `TestEachSampleHasTheValueThatWasCommittedAtItsTime`.
