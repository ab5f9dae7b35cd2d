# second-replicas-push-needs-approvals

- Found by an independent tester (a model), in the first fixes of the verdicts after a6dcb8e.
- Got: After two pushes of `replicas`, every change of the service needs an approval.
- Cause: The mix omitted superseded controller settings, so the replay with the recorded config had the first push's value.
- Fix: It omits only an autoscaler's limits, which could contradict each other. Two pushes of one of those can still cost approvals while the recording reflects them.
- Test: TestEachSampleHasTheValueThatWasCommittedAtItsTime.
