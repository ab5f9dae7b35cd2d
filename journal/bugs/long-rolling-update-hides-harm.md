# long-rolling-update-hides-harm

- Found by an independent tester (a model), in the fix of surge-hosts-in-last-sample-hide-harm.
- Got: Surge hosts that stay for over ten minutes size every run, and a harmful change passes.
- Cause: That fix decided the size by time limits alone, though host counts cannot show whether a change of size lasts.
- Fix: A size above the usual one is unverified, unless `replicas` is stated or pushed.
- Test: TestTheLastSamplesAloneDoNotDecideAServicesSize.
