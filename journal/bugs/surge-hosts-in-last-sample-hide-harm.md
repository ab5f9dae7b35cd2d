# surge-hosts-in-last-sample-hide-harm

- Found by an independent tester (a model), in the first fixes of the verdicts after a6dcb8e.
- Got: Two surge hosts of a rolling update, with one sample, give every run 14 hosts instead of 12. A harmful change passes.
- Cause: The fix of recent-scale-down-ignored took a service's size from its last sample alone.
- Fix: Added hosts count once they have half of the last 20 minutes, or if `replicas` states them.
- Test: TestTheLastSamplesAloneDoNotDecideAServicesSize.
