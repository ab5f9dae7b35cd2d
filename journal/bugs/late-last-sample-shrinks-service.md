# late-last-sample-shrinks-service

- Found by an independent tester (a model), in the first fixes of the verdicts after a6dcb8e.
- Got: If 10 of 12 hosts lack only the last sample, every run has 2 hosts, and every scenario fails.
- Cause: As in surge-hosts-in-last-sample-hide-harm.
- Fix: A host counts until it has lacked samples for two minutes. So a scale-down is seen only after that time.
- Test: TestTheLastSamplesAloneDoNotDecideAServicesSize.
